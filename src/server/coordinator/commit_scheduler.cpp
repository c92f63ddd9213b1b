#include "server/coordinator/commit_scheduler.h"

#include <algorithm>
#include <utility>

#include "base/probe.h"

namespace epochfs::server {
namespace {

// Between these amounts of uncommitted turns, a further one starts only while the oldest is younger
// than kMaxCommitDelay. The pipeline thereby holds what the replicas store in about that time.
constexpr uint64_t kMinPipelineBytes = 512 * kKiB;
constexpr uint64_t kMaxPipelineBytes = 16 * kMiB;
constexpr Duration kMaxCommitDelay = std::chrono::milliseconds(20);

}  // namespace

void CommitScheduler::request_turn(SessionId session_id, uint64_t size_bytes, bool is_urgent,
                                   Task task) {
  waiting_turns_[session_id] = {.is_urgent = is_urgent,
                                .finish_offset_bytes = served_offset_bytes_ + size_bytes,
                                .task = std::move(task)};
  schedule_turn();
}

void CommitScheduler::make_turn_urgent(SessionId session_id) {
  if (const auto turn = waiting_turns_.find(session_id); turn != waiting_turns_.end()) {
    turn->second.is_urgent = true;
  }
}

void CommitScheduler::cancel_turn(SessionId session_id) { waiting_turns_.erase(session_id); }

bool CommitScheduler::can_start_turn() const {
  return uncommitted_bytes_ < kMinPipelineBytes ||
         (uncommitted_bytes_ < kMaxPipelineBytes &&
          context_.get_runtime().get_time() - uncommitted_turns_.front().end_time <
              kMaxCommitDelay);
}

void CommitScheduler::schedule_turn() {
  if (!waiting_turns_.empty() && !std::exchange(is_turn_scheduled_, true)) {
    context_.get_runtime().post_task(lifetime_.guard_callback([this] {
      is_turn_scheduled_ = false;
      run_next_turn();
    }));
  }
}

void CommitScheduler::run_next_turn() {
  if (waiting_turns_.empty()) {
    return;
  }
  if (!can_start_turn()) {
    PROBE("coordinator.turn_awaits_replicas");
    return;
  }
  const auto next = std::ranges::min_element(waiting_turns_, {}, [](const auto& element) {
    return std::pair(!element.second.is_urgent, element.second.finish_offset_bytes);
  });
  const WaitingTurn turn = std::move(waiting_turns_.extract(next).mapped());
  served_offset_bytes_ = std::max(served_offset_bytes_, turn.finish_offset_bytes);
  turn.task();

  if (const uint64_t written_bytes = context_.get_records().get_pending_bytes()) {
    uncommitted_turns_.push_back({context_.get_runtime().get_time(), written_bytes});
    uncommitted_bytes_ += written_bytes;
    context_.run_after_commit(lifetime_.guard_callback([this] {
      uncommitted_bytes_ -= uncommitted_turns_.front().written_bytes;
      uncommitted_turns_.pop_front();
      schedule_turn();
    }));
  }
  schedule_turn();
  if (waiting_turns_.empty()) {
    on_idle_();
  }
}

}  // namespace epochfs::server
