#pragma once

#include <functional>
#include <optional>
#include <string>
#include <string_view>

#include "runtime/timer.h"
#include "server/shard_context.h"
#include "server/step_scheduler.h"

namespace epochfs::server {

// Erases the delegation, creator and watch records of ended sessions, in passes of bounded steps.
// It spares what a LockRetentionRecord retains, for at least kLockRetentionDuration, and erases
// the records of OpenFileStore after the same time.
// Each term begins with a pass, which finishes the work of earlier leaders.
class LockRecordCollector {
 public:
  // Receives the inode id of each erased record of OpenFileStore.
  using RetentionHandler = std::function<void(InodeId)>;

  LockRecordCollector(ShardContext& context, RetentionHandler on_retention_expired);

  // Ensures that a whole pass begins after this call.
  void request_pass();

 private:
  [[nodiscard]] bool is_record_unused(std::string_view key, std::string_view value) const;
  void run_step();

  Runtime& runtime_;
  storage::RecordStore& records_;
  RetentionHandler on_retention_expired_;
  std::optional<std::string> next_key_;  // Of the current pass.
  bool is_pass_requested_ = false;
  StepScheduler steps_;
  Timer pass_timer_{runtime_};
};

}  // namespace epochfs::server
