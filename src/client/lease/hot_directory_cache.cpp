#include "client/lease/hot_directory_cache.h"

#include <chrono>

namespace epochfs::client {
namespace {

constexpr Duration kMaxSnapshotAge = std::chrono::seconds(1);
constexpr Duration kRefreshInterval = std::chrono::milliseconds(400);
// Snapshots are refreshed for this long after their last use.
constexpr Duration kIdleTimeout = std::chrono::seconds(10);
constexpr int kMaxLeasedNameCount = 512;

}  // namespace

const HotDirectoryCache::Snapshot* HotDirectoryCache::find_snapshot(
    InodeId inode_id, std::optional<TimePoint> start_time) {
  const auto element = directories_.find(inode_id);
  if (element == directories_.end()) {
    return nullptr;
  }
  Directory& directory = element->second;
  const TimePoint now = runtime_.get_time();
  directory.last_read_time = directory.last_event_time = now;
  return directory.snapshot && start_time.value_or(now) < directory.snapshot->expiry_time
             ? &*directory.snapshot
             : nullptr;
}

void HotDirectoryCache::install_snapshot(const proto::StatusSnapshot& snapshot, uint64_t generation,
                                         TimePoint request_time) {
  Directory& directory = record_event(snapshot.inode_id());
  if (generation < directory.generation) {
    return;
  }
  directory.generation = generation;
  directory.snapshot = {snapshot.status(), request_time + kMaxSnapshotAge};
  std::erase_if(directory.own_changes,
                [&](const auto& change) { return change.first <= snapshot.applied_sequence(); });
  for (const auto& [sequence, delta] : directory.own_changes) {
    merge_directory_delta(delta, directory.snapshot->status);
  }
}

void HotDirectoryCache::record_change(InodeId directory_id, Sequence sequence,
                                      const DirectoryDelta& delta) {
  Directory& directory = record_event(directory_id);
  directory.own_changes.emplace_back(sequence, delta);
  if (directory.snapshot) {
    merge_directory_delta(delta, directory.snapshot->status);
  }
}

void HotDirectoryCache::drop_snapshots(const KeyRange& range) {
  for (auto element = directories_.lower_bound(range.begin.inode_id);
       element != directories_.end() && Key{element->first, 0} < range.end; ++element) {
    element->second.snapshot.reset();
  }
}

bool HotDirectoryCache::count_leased_name(InodeId directory_id) {
  return ++record_event(directory_id).leased_name_count % kMaxLeasedNameCount == 0;
}

HotDirectoryCache::Directory& HotDirectoryCache::record_event(InodeId directory_id) {
  Directory& directory = directories_[directory_id];
  directory.last_event_time = runtime_.get_time();
  if (!timer_.is_pending()) {
    timer_.start_once(kRefreshInterval, [this] { refresh_snapshots(); });
  }
  return directory;
}

void HotDirectoryCache::refresh_snapshots() {
  const TimePoint now = runtime_.get_time();
  absl::erase_if(directories_, [&](const auto& element) {
    return now - element.second.last_event_time > kIdleTimeout;
  });
  for (auto& [directory_id, directory] : directories_) {
    const bool is_requested = directory.refresh_request && !directory.refresh_request->is_finished;
    const bool is_read = directory.last_read_time && now - *directory.last_read_time < kIdleTimeout;
    if (!is_requested && (is_read || !directory.own_changes.empty())) {
      directory.refresh_request = request_snapshot_(directory_id);
    }
  }
  if (!directories_.empty()) {
    timer_.start_once(kRefreshInterval, [this] { refresh_snapshots(); });
  }
}

}  // namespace epochfs::client
