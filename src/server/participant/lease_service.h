#pragma once

#include <functional>
#include <span>
#include <utility>
#include <vector>

#include "server/leases/release_queue.h"
#include "server/participant/acquire_scheduler.h"
#include "server/participant/orphan_collector.h"
#include "server/participant/recall_dispatcher.h"
#include "server/participant/shard_tables.h"
#include "server/participant/watch_service.h"
#include "server/step_scheduler.h"

namespace epochfs::server {

// Handles the requests that raise and lower leases. All requests must be well-formed.
class LeaseService {
 public:
  LeaseService(ShardContext& context, ShardTables& tables, OrphanCollector& orphans,
               std::function<void(SessionId)> on_session_ended);

  void acquire_leases(const proto::RelayedRequest& request, PeerResponder responder);
  void check_paths(PathQuery query, AcquireScheduler::ReplyBuilder build_reply,
                   PeerResponder responder) {
    scheduler_.check_paths(std::move(query), std::move(build_reply), std::move(responder));
  }
  // Call it before a part is validated.
  void prepare_part(SessionId session_id, const proto::ChangeSet& part) {
    scheduler_.prepare_part(session_id, part);
  }
  // Call it after the last slice of a part is applied.
  void finish_part(SessionId session_id) {
    scheduler_.finish_part(session_id);
    watches_.finish_part(session_id);
  }
  // Call it before a part is applied.
  void record_part(SessionId session_id, const proto::ChangeSet& part) {
    scheduler_.record_part(session_id, part);
    watches_.record_part(session_id, part);
  }
  void release_leases(SessionId session_id, const proto::ReleaseRequest& request,
                      CredentialRights rights);
  void relinquish_leases(SessionId session_id, const proto::RelinquishRequest& request,
                         CredentialRights rights, Task on_done);
  void revoke_leases(const proto::RevokeRequest& request);
  void end_session(SessionId session_id);

  [[nodiscard]] bool is_recalled(SessionId session_id, const KeyRange& range) const {
    return recalls_.overlaps_recall(session_id, range);
  }
  [[nodiscard]] std::vector<proto::Blocker> list_blockers() const {
    std::vector<proto::Blocker> blockers = scheduler_.list_blockers();
    watches_.add_blockers(blockers);
    return blockers;
  }

 private:
  void restore_release(SessionId session_id, uint64_t generation,
                       std::span<const LeaseRange> limits);
  void finish_release(SessionId session_id, uint64_t generation,
                      std::span<const LeaseRange> limits);
  void revoke_idle_leases(SessionId session_id, uint64_t generation, const LeaseLimits& limits);
  void lower_directories_to_pins(SessionId session_id, const LeaseLimits& limits);
  [[nodiscard]] bool may_migrate_leases() const;
  // Migrates leases and erases those of ended sessions, in steps.
  void schedule_maintenance();
  void run_maintenance_step();

  ShardContext& context_;
  ShardTables& tables_;
  OrphanCollector& orphans_;
  RecallDispatcher recalls_;
  WatchService watches_{context_, tables_, recalls_};
  AcquireScheduler scheduler_;
  ReleaseQueue releases_;
  StepScheduler maintenance_;
};

}  // namespace epochfs::server
