#include "fuse/coherence/recalled_ancestors.h"

#include <algorithm>
#include <chrono>

namespace epochfs::fuse {
namespace {

// A thread that is preempted for longer uses old permissions on a local file system too.
constexpr Duration kMaxPreemptionDuration = std::chrono::seconds(10);

}  // namespace

void RecalledAncestors::add_directory(InodeId directory_id, const FormerState& state) {
  Directory& directory = directories_[directory_id];
  directory.check_sequences.clear();
  directory.precedes_idle_time = false;
  if (std::ranges::count(directory.former_states, state) == 0) {
    directory.former_states.push_back(state);
  }
}

std::vector<RecalledAncestors::FormerState> RecalledAncestors::list_former_states(
    InodeId directory_id) const {
  const auto directory = directories_.find(directory_id);
  return directory == directories_.end() ? std::vector<FormerState>()
                                         : directory->second.former_states;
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
