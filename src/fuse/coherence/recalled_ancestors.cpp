#include "fuse/coherence/recalled_ancestors.h"

#include <absl/hash/hash.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>

#include "fuse/coherence/inode_table.h"
#include "model/access_comparison.h"
#include "model/posix_acl.h"

namespace epochfs::fuse {
namespace {

// A thread that is preempted for longer uses old permissions on a local file system too.
constexpr Duration kMaxPreemptionDuration = std::chrono::seconds(10);
// These bound the memory while a request waits for long. A lost record only repeats a check.
constexpr uint64_t kChecksPerSweep = 32768;
constexpr size_t kMaxSearchedIdCount = 4096;
constexpr size_t kMaxAclBytes = 132;  // 16 entries.
constexpr char kHashPrefix = '#';     // An ACL starts with its version.

std::string shorten_acl(const std::string& value) {
  return value.size() <= kMaxAclBytes
             ? value
             : kHashPrefix + std::to_string(std::hash<std::string>()(value));
}

// Never returns 0.
uint64_t hash_extended_attributes(const proto::Access& access) {
  uint64_t hash = 1;
  for (const proto::ExtendedAttribute& attribute : access.extended_attributes()) {
    hash = absl::HashOf(hash, attribute.name(), attribute.value()) | 1U;
  }
  return hash;
}

void expire_records(auto& records) {
  absl::erase_if(records, [](const auto& entry) { return entry.second.precedes_sweep; });
  for (auto& entry : records) {
    entry.second.precedes_sweep = true;
  }
  if constexpr (requires { records.rehash(0); }) {
    records.rehash(0);
  }
}

}  // namespace

proto::Access RecalledAncestors::FormerState::make_access(const proto::Access* current) const {
  proto::Access access;
  access.set_type(proto::FILE_TYPE_DIRECTORY);
  access.set_mode(attributes.mode);
  access.set_user_id(attributes.user_id);
  access.set_group_id(attributes.group_id);
  if (acl_value.starts_with(kHashPrefix)) {
    const proto::ExtendedAttribute* acl =
        current == nullptr ? nullptr : find_extended_attribute(*current, kAccessAclName);
    if (acl != nullptr && shorten_acl(acl->value()) == acl_value) {
      *access.add_extended_attributes() = *acl;
    } else {
      access.set_mode(ACCESSPERMS);
    }
  } else if (!acl_value.empty()) {
    proto::ExtendedAttribute& acl = *access.add_extended_attributes();
    acl.set_name(std::string(kAccessAclName));
    acl.set_value(acl_value);
  }
  return access;
}

proto::Access RecalledAncestors::FormerState::make_min_access(const proto::Access& current) const {
  proto::Access access = make_access(&current);
  access.set_type(current.type());
  if (file_acl_hash != 0 && file_acl_hash == hash_acl(current)) {
    *access.add_extended_attributes() = *find_extended_attribute(current, kAccessAclName);
  } else if ((file_acl_hash != 0 || !acl_value.empty()) && access.extended_attributes().empty()) {
    access.set_mode(attributes.mode & S_IRWXU);
  }
  return access;
}

bool RecalledAncestors::FormerState::has_extended_attributes_of(const proto::Access& access) const {
  return attribute_hash == hash_extended_attributes(access);
}

void RecalledAncestors::forget_directory(InodeId directory_id) {
  acl_values_.erase(directory_id);
  closed_entry_ids_.erase(directory_id);
  closed_parent_ids_.erase(directory_id);
  if (const auto entry = directories_.find(directory_id);
      entry != directories_.end() && entry->second.former_states.empty()) {
    directories_.erase(entry);  // The callers of a file.
  }
  files_.erase(files_.lower_bound({directory_id}), files_.lower_bound({directory_id + 1}));
}

void RecalledAncestors::record_acl(InodeId directory_id, const proto::Access& access) {
  if (const proto::ExtendedAttribute* acl = find_extended_attribute(access, kAccessAclName)) {
    acl_values_[directory_id] = shorten_acl(acl->value());
  } else {
    acl_values_.erase(directory_id);
  }
}

void RecalledAncestors::add_directory(InodeId directory_id, InodeId parent_id,
                                      const KernelAttributes& attributes, uint64_t sequence,
                                      uint64_t attribute_hash) {
  const auto acl = acl_values_.find(directory_id);
  const FormerState state{
      parent_id, attributes,          acl == acl_values_.end() ? "" : acl->second,
      sequence,  /*file_acl_hash=*/0, attribute_hash};
  Directory& directory = directories_[directory_id];
  directory.checks.clear();
  directory.first_recall_sequence = std::min(directory.first_recall_sequence, sequence);
  directory.recall_sequence = sequence;
  directory.current_parent_id.reset();
  directory.precedes_sweep = false;
  std::erase_if(directory.former_states, [&](const FormerState& other) {
    return other.parent_id == parent_id && other.attributes == attributes &&
           other.acl_value == state.acl_value && other.attribute_hash == attribute_hash;
  });
  directory.former_states.push_back(state);
}

void RecalledAncestors::add_file(InodeId file_id, InodeId parent_id,
                                 const KernelAttributes& attributes, uint32_t acl_hash,
                                 uint64_t sequence, uint64_t attribute_hash) {
  files_[{file_id, parent_id, attributes.mode, attributes.user_id, attributes.group_id, acl_hash,
          attribute_hash}] = {sequence};
  directories_.erase(file_id);
}

void RecalledAncestors::add_local_change(InodeId inode_id, InodeId parent_id,
                                         const proto::Access& access, uint64_t sequence,
                                         pid_t thread_id) {
  const KernelAttributes attributes{
      .mode = access.mode(), .user_id = access.user_id(), .group_id = access.group_id()};
  if (access.type() == proto::FILE_TYPE_DIRECTORY) {
    record_acl(inode_id, access);
    add_directory(inode_id, parent_id, attributes, sequence, hash_extended_attributes(access));
    Directory& directory = directories_.at(inode_id);
    directory.applied_sequence = directory.former_states.back().applied_sequence = UINT64_MAX;
    if (std::ranges::count(directory.changing_thread_ids, thread_id) == 0) {
      directory.changing_thread_ids.push_back(thread_id);
      changed_ids_[thread_id].push_back(inode_id);
    }
  } else {
    // The file is still in that parent, so a walk that has found it there can use this state.
    files_.erase(files_.lower_bound({inode_id, parent_id}),
                 files_.lower_bound({inode_id, parent_id + 1}));
    add_file(inode_id, parent_id, attributes, hash_acl(access), sequence,
             hash_extended_attributes(access));
  }
}

void RecalledAncestors::record_change_reply(pid_t thread_id) {
  const auto changes = changed_ids_.find(thread_id);
  if (changes == changed_ids_.end()) {
    return;
  }
  for (const InodeId directory_id : changes->second) {
    if (const auto entry = directories_.find(directory_id);
        entry != directories_.end() && !entry->second.changing_thread_ids.empty()) {
      entry->second.checks.clear();
      entry->second.has_unapplied_reply = true;
    }
  }
}

void RecalledAncestors::finish_local_changes(pid_t thread_id, uint64_t sequence) {
  const auto changes = changed_ids_.extract(thread_id);
  if (!changes) {
    return;
  }
  for (const InodeId directory_id : changes.mapped()) {
    const auto entry = directories_.find(directory_id);
    if (entry == directories_.end()) {
      continue;
    }
    Directory& directory = entry->second;
    if (std::erase(directory.changing_thread_ids, thread_id) != 0 &&
        directory.changing_thread_ids.empty()) {
      directory.has_unapplied_reply = false;
      directory.applied_sequence = sequence;
      for (FormerState& state : directory.former_states) {
        state.applied_sequence = std::min(state.applied_sequence, sequence);
      }
    }
  }
}

std::vector<pid_t> RecalledAncestors::list_changing_threads(InodeId directory_id) const {
  const auto directory = directories_.find(directory_id);
  return directory == directories_.end() ? std::vector<pid_t>()
                                         : directory->second.changing_thread_ids;
}

void RecalledAncestors::record_current_access(InodeId directory_id, const proto::Access& access,
                                              InodeId new_parent_id) {
  const auto entry = directories_.find(directory_id);
  if (entry == directories_.end()) {
    return;
  }
  Directory& directory = entry->second;
  directory.current_parent_id =
      new_parent_id != 0 || access.parent_ids().empty() ? new_parent_id : access.parent_ids(0);
  directory.has_lost_search =
      std::ranges::any_of(directory.former_states, [&](const FormerState& former) {
        return grants_to_more_users(former.make_access(&access), access, X_OK);
      });
}

bool RecalledAncestors::may_be_closed(InodeId directory_id, InodeId parent_id,
                                      bool is_parent_public) const {
  const auto entry = directories_.find(directory_id);
  if (entry == directories_.end() || entry->second.former_states.empty()) {
    return false;
  }
  const Directory& directory = entry->second;
  if (!directory.current_parent_id || directory.has_lost_search) {
    return true;
  }
  const auto has_other_parent = [=](const FormerState& former) {
    return former.parent_id != parent_id;
  };
  return parent_id != 0 &&
         (parent_id != directory.current_parent_id ||
          (!is_parent_public && std::ranges::any_of(directory.former_states, has_other_parent)));
}

void RecalledAncestors::record_entry(InodeId inode_id, bool has_closed_ancestor) {
  if (has_closed_ancestor) {
    closed_entry_ids_.insert(inode_id);
  } else {
    closed_entry_ids_.erase(inode_id);
  }
}

void RecalledAncestors::track_callers(InodeId inode_id) {
  for (const FormerState& state : list_former_states(inode_id)) {
    uint64_t& sequence = directories_[inode_id].recall_sequence;
    sequence = std::max(sequence, state.recall_sequence);
  }
}

std::vector<RecalledAncestors::FormerState> RecalledAncestors::list_former_states(
    InodeId directory_id) const {
  const auto directory = directories_.find(directory_id);
  std::vector<FormerState> states = directory == directories_.end()
                                        ? std::vector<FormerState>()
                                        : directory->second.former_states;
  for (auto entry = files_.lower_bound({directory_id});
       entry != files_.end() && entry->first.file_id == directory_id; ++entry) {
    const FileState& file = entry->first;
    states.push_back(
        {.parent_id = file.parent_id,
         .attributes = {.mode = file.mode, .user_id = file.user_id, .group_id = file.group_id},
         .recall_sequence = entry->second.sequence,
         .file_acl_hash = file.acl_hash,
         .attribute_hash = file.attribute_hash});
  }
  return states;
}

bool RecalledAncestors::has_change_before(InodeId directory_id, uint64_t sequence) const {
  const auto directory = directories_.find(directory_id);
  return directory != directories_.end() && directory->second.first_recall_sequence <= sequence;
}

uint64_t RecalledAncestors::get_min_observable_sequence(InodeId inode_id, CallerId caller_id,
                                                        uint64_t arrival_sequence) const {
  const auto walk = walks_.find(caller_id);
  if (walk == walks_.end() || !walk->second.restart) {
    return 0;
  }
  const Restart& restart = *walk->second.restart;
  if (const auto found = restart.found_sequences.find(inode_id);
      found != restart.found_sequences.end() && arrival_sequence > found->second) {
    return found->second;
  }
  return arrival_sequence > restart.request_sequence ? restart.applied_sequence : 0;
}

std::vector<RecalledAncestors::FormerState> RecalledAncestors::list_observable_states(
    InodeId inode_id, CallerId caller_id, uint64_t arrival_sequence) const {
  const uint64_t min_sequence = get_min_observable_sequence(inode_id, caller_id, arrival_sequence);
  std::vector<FormerState> states = list_former_states(inode_id);
  std::erase_if(states, [&](const FormerState& state) {
    return std::max(state.recall_sequence, state.applied_sequence) < min_sequence;
  });
  return states;
}

void RecalledAncestors::record_idle_time(TimePoint time) {
  if (time >= idle_time_ + kMaxPreemptionDuration) {
    idle_time_ = time;
    expire_records(directories_);
    for (auto& entry : directories_) {
      std::vector<FormerState>& states = entry.second.former_states;
      std::erase_if(states, [](const FormerState& state) { return state.precedes_sweep; });
      for (FormerState& state : states) {
        state.precedes_sweep = true;
      }
    }
    if (directories_.empty()) {
      closed_entry_ids_.clear();
      closed_parent_ids_.clear();
    }
    expire_records(files_);
    expire_records(walks_);
  }
}

bool RecalledAncestors::record_request(InodeId directory_id, CallerId caller_id,
                                       uint64_t arrival_sequence) {
  const auto entry = directories_.find(directory_id);
  if (entry == directories_.end()) {
    return false;
  }
  Directory& directory = entry->second;
  if (std::max(directory.recall_sequence, directory.applied_sequence) <
      get_min_observable_sequence(directory_id, caller_id, arrival_sequence)) {
    return false;
  }
  if (arrival_sequence <= directory.recall_sequence) {
    uint64_t& sequence =
        directory.wait_sequences.try_emplace(caller_id, arrival_sequence).first->second;
    sequence = std::min(sequence, arrival_sequence);
  }
  const auto check = directory.checks.find(caller_id);
  return check == directory.checks.end() || arrival_sequence <= check->second.sequence;
}

bool RecalledAncestors::has_waited(InodeId directory_id, CallerId caller_id) const {
  return !list_states_during_wait(directory_id, caller_id).empty();
}

std::vector<RecalledAncestors::FormerState> RecalledAncestors::list_states_during_wait(
    InodeId directory_id, CallerId caller_id) const {
  std::vector<FormerState> states = list_former_states(directory_id);
  std::erase_if(states, [&](const FormerState& state) {
    const auto& sequences = directories_.at(directory_id).wait_sequences;
    const auto wait = sequences.find(caller_id);
    return wait == sequences.end() || state.recall_sequence < wait->second;
  });
  return states;
}

void RecalledAncestors::record_check(InodeId directory_id, CallerId caller_id, uint64_t sequence) {
  const auto directory = directories_.find(directory_id);
  if (directory == directories_.end() || directory->second.has_unapplied_reply) {
    return;
  }
  directory->second.wait_sequences.erase(caller_id);
  if (directory->second.checks.insert_or_assign(caller_id, SequenceRecord{sequence}).second &&
      ++check_count_ % kChecksPerSweep == 0) {
    for (auto& entry : directories_) {
      expire_records(entry.second.checks);
    }
    expire_records(walks_);
  }
}

void RecalledAncestors::forget_check(InodeId directory_id, CallerId caller_id) {
  if (const auto directory = directories_.find(directory_id); directory != directories_.end()) {
    directory->second.checks.erase(caller_id);
  }
}

void RecalledAncestors::forget_checks(InodeId directory_id) {
  if (const auto directory = directories_.find(directory_id); directory != directories_.end()) {
    directory->second.checks.clear();
  }
}

void RecalledAncestors::record_lookup(CallerId caller_id, InodeId parent_id, InodeId child_id,
                                      uint64_t sequence) {
  Walk* walk = find_walk(caller_id);
  if (walk == nullptr) {
    return;
  }
  walk->replaced_key.reset();
  if (walk->restart && walk->restart->searched_ids.size() + walk->restart->found_sequences.size() <
                           kMaxSearchedIdCount) {
    walk->restart->searched_ids.insert(parent_id);
    walk->restart->found_sequences[child_id] = sequence;
  } else if (walk->open_restart_sequence != 0) {
    walk->restart.reset();
  } else {
    walks_.erase(caller_id);
  }
}

RecalledAncestors::Walk* RecalledAncestors::find_walk(CallerId caller_id) {
  const auto walk = walks_.find(caller_id);
  return walk == walks_.end() ? nullptr : &walk->second;
}

RecalledAncestors::Walk& RecalledAncestors::add_walk(CallerId caller_id) {
  Walk& walk = walks_[caller_id];
  walk.precedes_sweep = false;
  return walk;
}

}  // namespace epochfs::fuse
