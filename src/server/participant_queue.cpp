#include "server/participant_queue.h"

#include <utility>

#include "base/probe.h"
#include "server/packs/part_packer.h"

namespace epochfs::server {
namespace {

// The first slice of a part never waits, so that small batches stay fast. While this many slices'
// worth of writes are uncommitted, it is limited to a small fraction of the usual size.
constexpr uint64_t kCongestedSliceCount = 4;
constexpr uint64_t kSmallSliceDivisor = 128;

}  // namespace

void ParticipantQueue::run_in_order(SessionId session_id, Task task) {
  add_job(session_id, {.run_slice = [] { return true; }, .on_finished = std::move(task)},
          Start::kImmediately);
}

void ParticipantQueue::validate_part(SessionId session_id,
                                     std::shared_ptr<const proto::ChangeSet> part,
                                     const proto::Credential& credential, bool is_recovery,
                                     Start start, ValidationCallback on_validated) {
  struct State {
    std::shared_ptr<const proto::ChangeSet> part;
    proto::Credential credential;
    std::unique_ptr<PartValidation> validation;
    std::optional<proto::ValidateReply> reply;
  };
  const auto state = std::make_shared<State>(State{std::move(part), credential});
  const auto run_slice = [this, session_id, is_recovery, state] {
    if (state->validation == nullptr) {
      state->validation =
          participant_.start_validation(session_id, *state->part, state->credential, is_recovery);
    }
    state->reply = state->validation->validate_slice(limits_.record_count);
    return state->reply.has_value();
  };
  add_job(session_id,
          {run_slice,
           [this, session_id, state, on_validated = std::move(on_validated)] {
             if (PackContext* const packs = context_.find_pack_context()) {
               pack_part(*packs, session_id, state->part, *std::move(state->reply), on_validated);
             } else {
               on_validated(*std::move(state->reply));
             }
           }},
          start);
}

void ParticipantQueue::apply_part(SessionId session_id, proto::ChangeSet part, Start start,
                                  Task on_applied) {
  const auto shared_part = std::make_shared<proto::ChangeSet>(std::move(part));
  add_job(session_id,
          {[this, session_id, shared_part] { return apply_slice(session_id, *shared_part); },
           std::move(on_applied)},
          start);
}

void ParticipantQueue::add_job(SessionId session_id, Job job, Start start) {
  if (is_idle(session_id)) {
    if (start == Start::kImmediately && job.run_slice()) {
      job.on_finished();
      return;
    }
    session_order_.push_back(session_id);
  } else {
    PROBE("participant.request_awaits_slices");
  }
  jobs_[session_id].push_back(std::move(job));
  schedule_slice();
}

bool ParticipantQueue::apply_slice(SessionId session_id, proto::ChangeSet& part) {
  const uint64_t small_slice_bytes = limits_.written_bytes / kSmallSliceDivisor;
  SliceLimits limits = limits_;
  if (uncommitted_bytes_ >= kCongestedSliceCount * limits_.written_bytes) {
    limits.written_bytes = small_slice_bytes;
  }
  const storage::RecordStore& records = context_.get_records();
  const uint64_t start_bytes = records.get_pending_bytes();
  const bool is_finished = participant_.apply_slice(session_id, part, limits);
  if (records.get_pending_bytes() > start_bytes + small_slice_bytes) {
    const uint64_t written_bytes = records.get_pending_bytes() - start_bytes;
    uncommitted_bytes_ += written_bytes;
    context_.run_after_commit(
        lifetime_.guard_callback([this, written_bytes] { uncommitted_bytes_ -= written_bytes; }));
  }
  return is_finished;
}

void ParticipantQueue::schedule_slice() {
  if (!session_order_.empty() && !std::exchange(is_slice_scheduled_, true)) {
    context_.get_runtime().post_task(lifetime_.guard_callback([this] {
      is_slice_scheduled_ = false;
      run_next_slice();
    }));
  }
}

void ParticipantQueue::run_next_slice() {
  if (is_last_slice_uncommitted_) {
    return;
  }
  const SessionId session_id = session_order_.front();
  session_order_.pop_front();
  std::deque<Job>& jobs = jobs_.at(session_id);
  const uint64_t earlier_bytes = uncommitted_bytes_;
  std::optional<Job> finished_job;
  if (jobs.front().run_slice()) {
    finished_job = std::move(jobs.front());
    jobs.pop_front();
  }
  if (jobs.empty()) {
    jobs_.erase(session_id);
  } else {
    session_order_.push_back(session_id);
  }
  if (uncommitted_bytes_ > earlier_bytes) {
    is_last_slice_uncommitted_ = true;
    context_.run_after_commit(lifetime_.guard_callback([this] {
      is_last_slice_uncommitted_ = false;
      schedule_slice();
    }));
  }
  if (finished_job) {
    finished_job->on_finished();
  }
  schedule_slice();
}

}  // namespace epochfs::server
