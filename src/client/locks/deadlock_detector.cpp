#include "client/locks/deadlock_detector.h"

#include <algorithm>
#include <chrono>

#include "base/probe.h"

namespace epochfs::client {
namespace {

constexpr Duration kRoundInterval = std::chrono::milliseconds(500);
// Bounds what a long wait remembers of other waits. Forgetting only repeats a probe.
constexpr size_t kMaxRememberedCount = 1024;

}  // namespace

std::shared_ptr<LockWait> DeadlockDetector::add_wait(const FileLock& lock) {
  last_start_time_ = std::max(last_start_time_ + 1, context_.clock.get_request_priority());
  if (!round_timer_.is_pending()) {
    round_timer_.start_periodic(kRoundInterval, [this] { start_rounds(); });
  }
  const auto element = waits_.emplace(
      lock.owner_id,
      new LockWait{.wait_id = {last_start_time_, context_.session_id}, .lock = lock});
  auto on_destroyed = lifetime_.guard_callback([this, element] { waits_.erase(element); });
  return {element->second, [on_destroyed](LockWait* pointer) mutable {
            const std::unique_ptr<LockWait> owner(pointer);
            on_destroyed();
          }};
}

void DeadlockDetector::receive_probe(const LockTarget& target, const proto::DeadlockProbe& probe) {
  visit_holders(target, probe, std::nullopt);
}

void DeadlockDetector::start_rounds() {
  if (waits_.empty()) {
    round_timer_.cancel();
    return;
  }
  const std::set<uint64_t> holder_ids = locks_.list_fcntl_owner_ids();
  for (const auto& [owner_id, wait] : waits_) {
    if (holder_ids.contains(owner_id)) {
      start_round(*wait);
    }
  }
}

void DeadlockDetector::start_round(LockWait& wait) {
  proto::DeadlockProbe probe;
  probe.set_wait_id(wait.wait_id.first);
  probe.set_session_id(wait.wait_id.second);
  probe.set_round_number(++wait.round_number);
  forward_probe(wait, std::move(probe));
}

void DeadlockDetector::forward_probe(const LockWait& wait, proto::DeadlockProbe probe) {
  const FileLock& lock = wait.lock;
  if (wait.is_interrupted || wait.is_deadlocked ||
      (is_process_waiting_ && !is_process_waiting_(lock.owner_id))) {
    return;
  }
  probe.set_path_hash(std::hash<std::string>()(
      fmt::format("{} {} {}", probe.path_hash(), wait.wait_id.first, wait.wait_id.second)));
  *probe.mutable_range() = encode_lock_range(lock.range);
  context_.runtime.post_task(lifetime_.guard_callback(
      [this, lock, probe] { visit_holders(lock.target, probe, lock.owner_id); }));
  if (locks_.has_blocking_claim(lock)) {
    proto::ShardRequest request;
    *request.mutable_lock()->mutable_target() = encode_lock_target(lock.target);
    *request.mutable_lock()->mutable_probe() = std::move(probe);
    requester_.send_request(std::move(request), {.shard_id = get_shard_id(lock.target.inode_id)},
                            [](const Result<proto::ShardReply>&) {});
  }
}

void DeadlockDetector::visit_holders(const LockTarget& target, const proto::DeadlockProbe& probe,
                                     std::optional<uint64_t> owner_id) {
  for (const uint64_t holder_id :
       locks_.list_conflicting_owner_ids(target, decode_lock_range(probe.range()))) {
    const auto [begin, end] = waits_.equal_range(holder_id);
    for (auto wait = begin; wait != end && holder_id != owner_id; ++wait) {
      visit_wait(*wait->second, probe);
    }
  }
}

void DeadlockDetector::visit_wait(LockWait& wait, const proto::DeadlockProbe& probe) {
  if (wait.forwarded_round_numbers.size() > kMaxRememberedCount) {
    wait.forwarded_round_numbers.clear();
  }
  const LockWait::Id origin_id{probe.wait_id(), probe.session_id()};
  if (wait.wait_id != origin_id) {
    if (wait.wait_id < origin_id &&
        wait.forwarded_round_numbers[origin_id] < probe.round_number()) {
      wait.forwarded_round_numbers[origin_id] = probe.round_number();
      forward_probe(wait, probe);
    }
    return;
  }
  if (wait.return_round_numbers.size() > kMaxRememberedCount) {
    wait.return_round_numbers.clear();
  }
  const auto [path, is_new] =
      wait.return_round_numbers.try_emplace(probe.path_hash(), wait.round_number);
  if (probe.round_number() > path->second) {
    PROBE("locks.deadlock_detected");
    wait.is_deadlocked = true;
    wait.waiters.wake_all_waiters();
    context_.runtime.post_task(lifetime_.guard_callback(context_.retry_operations));
  } else if (is_new && probe.round_number() == wait.round_number) {
    start_round(wait);
  }
}

}  // namespace epochfs::client
