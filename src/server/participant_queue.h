#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <memory>

#include "base/lifetime.h"
#include "server/participant.h"
#include "server/shard_context.h"
#include "server/slice_limits.h"

namespace epochfs::server {

// Validates and applies parts in slices, and keeps each session's requests to the participant in
// order. A release, revocation or read therefore never meets a part that is partially applied, and
// the session's leases hide that part from everybody else.
//
// Each slice is its own task. Sessions alternate, and a slice that writes much is committed before
// the next starts. The queue is not replicated: coordinators repeat their unanswered requests in
// order.
class ParticipantQueue {
 public:
  using ValidationCallback = std::function<void(proto::ValidateReply)>;

  // Whether work for an idle session starts within the call, where its callback may then run too.
  enum class Start : uint8_t { kImmediately, kInLaterTask };

  ParticipantQueue(ShardContext& context, Participant& participant, SliceLimits limits)
      : context_(context), participant_(participant), limits_(limits) {}

  [[nodiscard]] const SliceLimits& get_limits() const { return limits_; }
  [[nodiscard]] bool is_idle(SessionId session_id) const { return !jobs_.contains(session_id); }

  // Runs `task` after the session's earlier work, and at once if there is none.
  void run_in_order(SessionId session_id, Task task);
  // Calls `run_slice` in later tasks until it returns true, and then `on_finished`.
  void run_in_slices(SessionId session_id, std::function<bool()> run_slice, Task on_finished) {
    add_job(session_id, {std::move(run_slice), std::move(on_finished)}, Start::kInLaterTask);
  }
  // `part` must not change before `on_validated` runs.
  void validate_part(SessionId session_id, std::shared_ptr<const proto::ChangeSet> part,
                     const proto::Credential& credential, bool is_recovery, Start start,
                     ValidationCallback on_validated);
  void apply_part(SessionId session_id, proto::ChangeSet part, Start start, Task on_applied);
  // Applies as much of `part` as the current task may, if the session is idle. Returns whether that
  // was all. Otherwise the caller must store `part` in this task, and pass it to apply_part.
  [[nodiscard]] bool try_apply_part(SessionId session_id, proto::ChangeSet& part) {
    return is_idle(session_id) && apply_slice(session_id, part);
  }

 private:
  struct Job {
    std::function<bool()> run_slice;  // Returns whether the job is finished.
    Task on_finished;
  };

  void add_job(SessionId session_id, Job job, Start start);
  [[nodiscard]] bool apply_slice(SessionId session_id, proto::ChangeSet& part);
  void schedule_slice();
  void run_next_slice();

  ShardContext& context_;
  Participant& participant_;
  const SliceLimits limits_;
  std::map<SessionId, std::deque<Job>> jobs_;  // No deque is empty.
  std::deque<SessionId> session_order_;
  uint64_t uncommitted_bytes_ = 0;  // Of the slices that wrote much.
  bool is_slice_scheduled_ = false;
  bool is_last_slice_uncommitted_ = false;
  Lifetime lifetime_;
};

}  // namespace epochfs::server
