#include "client/lease/hot_name_releaser.h"

#include <algorithm>
#include <chrono>
#include <vector>

#include "base/probe.h"

namespace epochfs::client {
namespace {

// Exceeds the few round trips that a program spends between two changes.
constexpr Duration kIdleTimeout = std::chrono::milliseconds(200);
constexpr Duration kCheckInterval = std::chrono::milliseconds(20);
constexpr Duration kContentionTimeout = std::chrono::milliseconds(500);
constexpr size_t kMaxRecalledNameCount = 64;

}  // namespace

void HotNameReleaser::record_use(const Inode& directory, InodeId replacement_id) {
  if (!directory.is_hot || directory.status.subdirectory_count() != 0) {
    return;
  }
  Use& use = uses_[directory.inode_id];
  use = {context_.runtime.get_time(), replacement_id != 0 ? replacement_id : use.replacement_id};
  if (!timer_.is_pending()) {
    timer_.start_once(kCheckInterval, [this] { release_idle_directories(); });
  }
}

void HotNameReleaser::record_recall(const proto::Recall& recall) {
  for (const proto::Lease& limit : recall.limits()) {
    const Key key = get_range(limit).begin;
    if (!is_readable(limit.mode()) && key.position >= kFirstEntryPosition &&
        get_range(limit) == make_key_range(key.inode_id, key.position)) {
      if (recalled_names_.size() == kMaxRecalledNameCount) {
        recalled_names_.pop_front();
      }
      recalled_names_.emplace_back(context_.runtime.get_time(), key);
    }
  }
}

bool HotNameReleaser::is_contended(Key key) const {
  return std::ranges::any_of(recalled_names_, [&](const auto& recalled) {
    return recalled.second == key &&
           context_.runtime.get_time() - recalled.first < kContentionTimeout;
  });
}

void HotNameReleaser::release_idle_directories() {
  const TimePoint now = context_.runtime.get_time();
  std::vector<proto::Lease> limits;
  for (auto [directory_id, use] : std::exchange(uses_, {})) {
    const KeyRange range = make_object_range(directory_id, kStatusPosition);
    if (now - use.time < kIdleTimeout || pending_mutations_.is_blocked(range)) {
      uses_.emplace(directory_id, use);
      continue;
    }
    PROBE("client.hot_names_released");
    limits.push_back(make_lease(range, proto::LEASE_MODE_NONE));
    if (use.replacement_id != 0) {
      limits.push_back(make_lease(make_object_range(use.replacement_id), proto::LEASE_MODE_NONE));
    }
  }
  relinquisher_.send_limits(limits);
  if (!uses_.empty()) {
    timer_.start_once(kCheckInterval, [this] { release_idle_directories(); });
  }
}

}  // namespace epochfs::client
