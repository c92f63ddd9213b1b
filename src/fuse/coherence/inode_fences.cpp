#include "fuse/coherence/inode_fences.h"

#include <algorithm>
#include <chrono>
#include <utility>

#include "base/probe.h"

namespace epochfs::fuse {
namespace {

constexpr Duration kReviewInterval = std::chrono::milliseconds(2);
constexpr Duration kContentionDuration = std::chrono::seconds(10);

}  // namespace

void InodeFences::begin_data_invalidation(InodeId inode_id) { ++fences_[inode_id].data_count; }

void InodeFences::end_data_invalidation(InodeId inode_id) {
  Fence& fence = fences_.at(inode_id);
  if (--fence.data_count == 0) {
    for (Task& waiter : std::exchange(fence.data_waiters, {})) {
      runtime_.post_task(std::move(waiter));
    }
    erase_fence_if_unused(inode_id);
  }
}

void InodeFences::begin_name_invalidation(InodeId directory_id, TimePoint expiry_time) {
  Fence& fence = fences_[directory_id];
  ++fence.name_count;
  fence.name_expiry_time = std::max(fence.name_expiry_time, expiry_time);
}

void InodeFences::raise_name_fence(InodeId directory_id) {
  PROBE("fuse.name_fence");
  ++fences_.at(directory_id).raised_name_count;
  const TimePoint now = runtime_.get_time();
  absl::erase_if(contention_end_times_, [&](const auto& entry) { return entry.second <= now; });
  contention_end_times_[directory_id] = now + kContentionDuration;
}

void InodeFences::end_name_invalidation(InodeId directory_id, bool has_raised_fence) {
  Fence& fence = fences_.at(directory_id);
  --fence.name_count;
  fence.raised_name_count -= has_raised_fence ? 1 : 0;
  erase_fence_if_unused(directory_id);
  if (has_raised_fence && has_name_waiters()) {
    timer_.start_once(Duration::zero(), [this] { review_name_waiters(); });
  }
}

bool InodeFences::has_stale_data(InodeId inode_id) const {
  const auto fence = fences_.find(inode_id);
  return fence != fences_.end() && fence->second.data_count != 0;
}

bool InodeFences::has_stale_names(InodeId directory_id) const {
  return get_name_expiry_time(directory_id) && fences_.at(directory_id).raised_name_count != 0;
}

std::optional<TimePoint> InodeFences::get_name_expiry_time(InodeId directory_id) const {
  const auto fence = fences_.find(directory_id);
  if (fence == fences_.end() || fence->second.name_count == 0 ||
      fence->second.name_expiry_time <= runtime_.get_time()) {
    return std::nullopt;
  }
  return fence->second.name_expiry_time;
}

bool InodeFences::is_contended(InodeId directory_id) const {
  const auto end_time = contention_end_times_.find(directory_id);
  return end_time != contention_end_times_.end() && runtime_.get_time() < end_time->second;
}

void InodeFences::wait_for_data(InodeId inode_id, Task on_fresh) {
  fences_.at(inode_id).data_waiters.push_back(std::move(on_fresh));
}

void InodeFences::wait_for_names(InodeId directory_id, pid_t thread_id,
                                 VerdictCallback on_verdict) {
  name_waiters_.push_back({directory_id, thread_id, std::move(on_verdict)});
  if (!timer_.is_pending()) {
    timer_.start_once(kReviewInterval, [this] { review_name_waiters(); });
  }
}

void InodeFences::erase_fence_if_unused(InodeId inode_id) {
  const auto fence = fences_.find(inode_id);
  if (fence->second.data_count == 0 && fence->second.name_count == 0) {
    fences_.erase(fence);
  }
}

void InodeFences::review_name_waiters() {
  for (NameWaiter& waiter : std::exchange(name_waiters_, {})) {
    if (const std::optional<Verdict> verdict = decide_verdict(waiter)) {
      waiter.on_verdict(*verdict);
    } else {
      name_waiters_.push_back(std::move(waiter));
    }
  }
  if (has_name_waiters()) {
    timer_.start_once(kReviewInterval, [this] { review_name_waiters(); });
  }
}

std::optional<InodeFences::Verdict> InodeFences::decide_verdict(NameWaiter& waiter) {
  if (!has_stale_names(waiter.directory_id)) {
    return Verdict::kFenceEnded;
  }
  const std::optional<SystemCall> call =
      waiter.is_classified ? std::nullopt : system_call_reader_(waiter.thread_id);
  if (!call) {
    return std::nullopt;
  }
  waiter.is_classified = true;
  std::vector<pid_t>& revalidating_ids = fences_.at(waiter.directory_id).revalidating_thread_ids;
  const bool is_revalidating = std::erase(revalidating_ids, waiter.thread_id) != 0;
  if (call->kind == SystemCallKind::kOutsidePathWalk) {
    PROBE("fuse.fence_passed");
    return Verdict::kPass;
  }
  if (call->kind == SystemCallKind::kPathWalk) {
    return std::nullopt;
  }
  if (std::exchange(restarted_calls_[waiter.thread_id], call->registers) == call->registers) {
    // A restarted entry mutation walks its path again without the lock, and may wait there.
    return is_revalidating ? std::optional(Verdict::kPass) : std::nullopt;
  }
  PROBE("fuse.system_call_restart");
  if (call->kind == SystemCallKind::kAttributeMutation) {
    revalidating_ids.push_back(waiter.thread_id);
  }
  return Verdict::kRestart;
}

}  // namespace epochfs::fuse
