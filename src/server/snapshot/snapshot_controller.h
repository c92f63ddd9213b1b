#pragma once

#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "proto/snapshot.pb.h"
#include "runtime/timer.h"
#include "server/requester.h"
#include "server/shard_context.h"
#include "server/snapshot/snapshot_service.h"

namespace epochfs::server {

// Keeps the catalog of snapshots on the root shard, runs their schedule, and takes them in rounds
// over all shards: obtain headroom, cut and drain the outboxes, reserve space. A new leader repeats
// the last two for the incomplete snapshots.
class SnapshotController {
 public:
  // No shard sees a number before `root_service`, so every new session gets the latest one.
  // Without `may_create`, it only lists and deletes snapshots, and a stored schedule does not run.
  SnapshotController(ShardContext& context, SnapshotService& root_service, bool may_create);

  // The caller checks that the sender may act as root.
  [[nodiscard]] Result<void> handle_request(const proto::SnapshotRequest& request,
                                            const Requester& requester);
  void expire_for_space(SnapshotNumber number);

  // Returns null unless the snapshot is complete.
  [[nodiscard]] const proto::Snapshot* find_snapshot(std::string_view name) const;
  // `sources` has an element for each running clone: its job id, and the number of the snapshot
  // that it has named, or 0. Those are kept, and the snapshots of all other clones are deleted.
  void set_clone_sources(std::map<uint64_t, SnapshotNumber> sources);

 private:
  using Calls = std::map<ShardId, std::unique_ptr<PeerCall>>;
  using Filter = std::function<bool(const proto::Snapshot&)>;

  [[nodiscard]] Result<void> request_creation(const proto::CreateSnapshotRequest& request);
  [[nodiscard]] Result<void> set_schedule(const proto::SnapshotSchedule& schedule);
  [[nodiscard]] bool is_schedule_running() const;
  void start_timer();
  void run_schedule();

  void start_next_round();
  void start_round(proto::SnapshotSyncRequest request, Task on_finished);
  void cut_snapshots();
  void drain_outboxes();
  void reserve_space();
  void complete_snapshots();

  void call_shards(proto::SnapshotSyncRequest request, Calls& calls, const Task& on_finished);
  void handle_report(ShardId shard_id, SnapshotNumber last_number,
                     const proto::SnapshotReport& report);
  // Returns whether there was any. Their creation fails.
  bool delete_snapshots(const Filter& is_deleted);
  // Expires scheduled snapshots, then stores the catalog and sends it to the shards.
  void publish_catalog();
  void store_catalog();
  [[nodiscard]] bool is_in_use(SnapshotNumber number) const;
  [[nodiscard]] proto::Message make_reply(const Filter& is_listed) const;
  void answer_creations();

  ShardContext& context_;
  SnapshotService& root_service_;
  const bool may_create_;
  proto::SnapshotCatalog catalog_;
  std::vector<proto::Snapshot> requested_;      // Not cut yet.
  std::map<uint64_t, RequesterGroup> waiters_;  // By request id.
  std::map<uint64_t, SnapshotNumber> clone_sources_;
  std::map<ShardId, proto::SnapshotReport> reports_;
  Calls round_calls_;
  Calls publication_calls_;
  uint32_t drained_shard_count_ = 0;
  Timer timer_;
};

}  // namespace epochfs::server
