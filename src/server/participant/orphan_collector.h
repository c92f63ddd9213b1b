#pragma once

#include <cstdint>

#include "model/credential_rights.h"
#include "model/range_map.h"
#include "server/participant/orphan_notifier.h"
#include "server/participant/shard_tables.h"
#include "server/shard_context.h"
#include "server/space_ledger.h"
#include "server/step_scheduler.h"

namespace epochfs::server {

// Destroys the objects that have no parent, no lease on their access key and no retention, and
// erases garbage blocks and deleted snapshots. It works in bounded steps, each after the commit of
// the previous one, so that mass deletion does not stall the shard.
class OrphanCollector {
 public:
  OrphanCollector(ShardContext& context, SpaceLedger& ledger, ShardTables& tables);

  // Records whether a stored object is an orphan.
  void set_orphan_state(InodeId inode_id, bool is_orphan);
  [[nodiscard]] bool is_used_by_others(SessionId session_id, InodeId inode_id) const;
  void handle_open_file_request(SessionId session_id, const proto::OpenFileRequest& request,
                                CredentialRights rights);
  // Reports that leases in `range` were lowered.
  void recheck_orphans(const KeyRange& range);
  // Erases the object now, and the blocks of a large file later. `record` is its current state.
  // Returns the cost of what was erased, which the caller must report to the ledger.
  [[nodiscard]] Space destroy_object(InodeId inode_id, const proto::Object& record);
  // Must be called after blocks were discarded.
  void schedule_step();

 private:
  void release_expired_reference(SessionId session_id, InodeId inode_id);
  void run_step();
  // Returns the cost of what it erased.
  Space destroy_unleased_orphans();

  ShardContext& context_;
  SpaceLedger& ledger_;
  ShardTables& tables_;
  MarkerSet orphans_;
  OrphanNotifier notifier_;
  RangeMap<bool> unchecked_keys_;  // An orphan among them may have lost its last lease.
  // The check continues here and wraps around, so that new ranges cannot starve the higher ones.
  Key next_key_;
  StepScheduler steps_;
};

}  // namespace epochfs::server
