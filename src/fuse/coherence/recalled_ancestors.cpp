#include "fuse/coherence/recalled_ancestors.h"

#include <chrono>

namespace epochfs::fuse {
namespace {

// A thread that is preempted for longer uses old permissions on a local file system too.
constexpr Duration kMaxPreemptionDuration = std::chrono::seconds(10);

}  // namespace

void RecalledAncestors::add_directory(InodeId directory_id, InodeId parent_id) {
  const bool has_moved = had_other_parent(directory_id, parent_id);
  directories_[directory_id] = {.parent_id = has_moved ? 0 : parent_id};
}

bool RecalledAncestors::had_other_parent(InodeId directory_id, InodeId parent_id) const {
  const auto directory = directories_.find(directory_id);
  return directory != directories_.end() && directory->second.parent_id != parent_id;
}

void RecalledAncestors::record_idle_time(TimePoint time) {
  if (time < idle_time_ + kMaxPreemptionDuration) {
    return;
  }
  idle_time_ = time;
  absl::erase_if(directories_, [](const auto& entry) { return entry.second.precedes_idle_time; });
  for (auto& entry : directories_) {
    entry.second.precedes_idle_time = true;
  }
  directories_.rehash(0);
}

bool RecalledAncestors::needs_check(InodeId directory_id, CallerId caller_id,
                                    uint64_t arrival_sequence) const {
  const auto directory = directories_.find(directory_id);
  if (directory == directories_.end()) {
    return false;
  }
  const auto check = directory->second.check_sequences.find(caller_id);
  return check == directory->second.check_sequences.end() || arrival_sequence <= check->second;
}

void RecalledAncestors::record_check(InodeId directory_id, CallerId caller_id, uint64_t sequence) {
  if (const auto directory = directories_.find(directory_id); directory != directories_.end()) {
    directory->second.check_sequences[caller_id] = sequence;
  }
}

}  // namespace epochfs::fuse
