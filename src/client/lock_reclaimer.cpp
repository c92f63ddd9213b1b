#include "client/lock_reclaimer.h"

#include <spdlog/spdlog.h>

#include <map>
#include <utility>

#include "base/probe.h"

namespace epochfs::client {
namespace {

enum class HolderKind : uint8_t { kHandle, kOwner, kProcess };
using HolderKey = std::pair<HolderKind, uint64_t>;

std::set<HolderKey> list_holder_keys(const LocalLocks& locks) {
  std::set<HolderKey> keys;
  for (const FileLock& lock : locks.get_locks()) {
    keys.emplace(HolderKind::kHandle, lock.file_handle);
    keys.emplace(HolderKind::kOwner, lock.owner_id);
    if (lock.process_id != 0) {
      keys.emplace(HolderKind::kProcess, lock.process_id);
    }
  }
  return keys;
}

}  // namespace

void LockReclaimer::suspend_locks(Session& session) {
  session_ = nullptr;
  session_lifetime_.cancel_callbacks();
  for (const Client::OperationId operation_id : std::exchange(operation_ids_, {})) {
    operations_.cancel_operation(operation_id);
  }
  suspended_locks_ = session.locks.list_held_locks();
  for (const auto& [target, suspended] : suspended_locks_) {
    for (const FileLock& lock : suspended.locks.get_locks()) {
      if (lost_handles_.insert(lock.file_handle).second) {
        suspended_handles_.insert(lock.file_handle);
      }
    }
  }
}

void LockReclaimer::start_reclaim(Session& session) {
  unanswered_targets_.clear();
  std::erase_if(suspended_locks_,
                [](const auto& element) { return element.second.locks.get_locks().empty(); });
  if (suspended_locks_.empty()) {
    finish_reclaim();
    return;
  }
  session_ = &session;
  for (const auto& [target, suspended] : suspended_locks_) {
    unanswered_targets_.insert(target);
    session.locks.add_suspended_locks(target, suspended);
    if (!session.rights.is_restricted()) {
      request_reclaim(target);
      continue;
    }
    // The shard requires a lease on the file. If that is denied, it refuses the reclaim.
    operation_ids_.push_back(
        operations_.run_operation([this, target = target](Operation& operation) {
          if (const auto access = operation.get_access(target.inode_id);
              access || access.error().code != kWouldBlock) {
            request_reclaim(target);
          }
        }));
  }
}

void LockReclaimer::request_reclaim(const LockTarget& target) {
  session_->locks.request_reclaim(target, [this, target](bool is_reclaimed) {
    if (!is_reclaimed) {
      refused_targets_.insert(target);
    }
    unanswered_targets_.erase(target);
    if (unanswered_targets_.empty()) {
      runtime_.post_task(session_lifetime_.guard_callback([this] {
        finish_reclaim();
        operations_.retry_operations();
      }));
    }
  });
}

void LockReclaimer::abandon_locks() {
  for (const auto& [target, suspended] : suspended_locks_) {
    refused_targets_.insert(target);
  }
  if (session_ == nullptr) {
    finish_reclaim();
  }
}

Result<void> LockReclaimer::unlock_range(FileLock lock) {
  if (const auto element = suspended_locks_.find(lock.target); element != suspended_locks_.end()) {
    lock.range.mode = proto::LOCK_MODE_NONE;
    RETURN_IF_ERROR(element->second.locks.assign_lock(lock));
  }
  return {};
}

void LockReclaimer::unlock_file_handle(InodeId inode_id, uint64_t file_handle) {
  lost_handles_.erase(file_handle);
  suspended_handles_.erase(file_handle);
  for (auto element = suspended_locks_.lower_bound({inode_id});
       element != suspended_locks_.end() && element->first.inode_id == inode_id; ++element) {
    element->second.locks.remove_file_handle(file_handle);
  }
}

std::set<LockTarget> LockReclaimer::list_lost_targets() const {
  std::multimap<HolderKey, LockTarget> targets_by_holder;
  for (const auto& [target, suspended] : suspended_locks_) {
    for (const HolderKey& key : list_holder_keys(suspended.locks)) {
      targets_by_holder.emplace(key, target);
    }
  }
  std::set<LockTarget> lost_targets;
  std::vector<LockTarget> unvisited_targets(refused_targets_.begin(), refused_targets_.end());
  while (!unvisited_targets.empty()) {
    const auto element = suspended_locks_.find(unvisited_targets.back());
    unvisited_targets.pop_back();
    if (element == suspended_locks_.end() || !lost_targets.insert(element->first).second) {
      continue;
    }
    for (const HolderKey& key : list_holder_keys(element->second.locks)) {
      while (const auto node = targets_by_holder.extract(key)) {
        unvisited_targets.push_back(node.mapped());
      }
    }
  }
  return lost_targets;
}

void LockReclaimer::finish_reclaim() {
  const std::set<LockTarget> lost_targets = list_lost_targets();
  size_t lost_count = 0;
  size_t reclaimed_count = 0;
  for (const auto& [target, suspended] : std::exchange(suspended_locks_, {})) {
    const bool is_lost = lost_targets.contains(target);
    (is_lost ? lost_count : reclaimed_count) += suspended.locks.get_locks().size();
    if (is_lost) {
      for (const FileLock& lock : suspended.locks.get_locks()) {
        suspended_handles_.erase(lock.file_handle);
      }
    }
    if (session_ != nullptr) {
      session_->locks.end_suspension(target, is_lost);
    }
  }
  for (const uint64_t file_handle : std::exchange(suspended_handles_, {})) {
    lost_handles_.erase(file_handle);
  }
  session_ = nullptr;
  refused_targets_.clear();
  operation_ids_.clear();
  if (reclaimed_count != 0) {
    PROBE("client.locks_reclaimed");
    spdlog::info("reclaimed {} file locks of the previous session", reclaimed_count);
  }
  if (lost_count != 0) {
    PROBE("client.locks_lost");
    spdlog::error("lost {} file locks of the previous session", lost_count);
  }
}

}  // namespace epochfs::client
