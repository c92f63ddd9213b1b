#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <sys/types.h>

#include <cstdint>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/units.h"
#include "fuse/coherence/kernel.h"
#include "model/identifiers.h"
#include "model/key.h"
#include "proto/model.pb.h"

namespace epochfs::fuse {

// The directories whose permissions or parent may have changed after a path walk that is still in
// progress had passed them, and the files that may have lost the name by which one has found them.
// No request marks the start or the end of a walk, so each caller counts as such a walk until it
// has been checked. Not thread-safe.
class RecalledAncestors {
 public:
  // A thread id and a user id.
  using CallerId = std::pair<pid_t, uint32_t>;

  // What a walk may have seen of a directory or a file.
  struct FormerState {
    // A replaced ACL of which only the hash is known counts as open to all users.
    [[nodiscard]] proto::Access make_access(const proto::Access* current) const;
    // Here such an ACL admits only the owner. The result has the type of `current`.
    [[nodiscard]] proto::Access make_min_access(const proto::Access& current) const;

    // False if they are unknown.
    [[nodiscard]] bool has_extended_attributes_of(const proto::Access& access) const;

    InodeId parent_id = 0;  // 0 for the root.
    KernelAttributes attributes;
    std::string acl_value;         // Empty without an access ACL. Only the hash of a large one.
    uint64_t recall_sequence = 0;  // Of the last recall of this state.
    uint32_t file_acl_hash = 0;    // A file has this instead of `acl_value`. See hash_acl.
    // Of all extended attributes, if a change on this mount has ended the state. Otherwise 0.
    uint64_t attribute_hash = 0;
    // The kernel has applied that change before this sequence. UINT64_MAX while that is unknown.
    uint64_t applied_sequence = 0;
    bool precedes_sweep = false;
  };

  // A call that was restarted. It then trusts no dentry, so its lookups show its whole walk.
  struct Restart {
    std::string registers;
    std::vector<std::string> paths;
    InodeId closed_id = 0;  // The ancestor that caused the restart.
    // The kernel had applied the changes before this sequence, so no later walk has seen their
    // former states. Those walks send the requests after `request_sequence`.
    uint64_t applied_sequence = 0;
    uint64_t request_sequence = 0;
    absl::flat_hash_set<InodeId> searched_ids;  // The parents of the caller's lookups since.
    // The objects that those have found, each with a sequence from the time of its last reply.
    absl::flat_hash_map<InodeId, uint64_t> found_sequences;
  };

  // What the earlier requests of a caller say about its walk.
  struct Walk {
    std::optional<Restart> restart;
    std::optional<Key> replaced_key;     // Its last lookup there has invalidated the dentry.
    uint64_t open_restart_sequence = 0;  // An OPEN was then restarted for a loosened mode.
    bool precedes_sweep = false;
  };

  // Reports the access ACL that the kernel uses for a directory, until forget_directory.
  void record_acl(InodeId directory_id, const proto::Access& access);
  // Also for a file. No walk uses an inode that the kernel has forgotten.
  void forget_directory(InodeId directory_id);

  // Reports a recall of the access key of a directory, after the request with `sequence`.
  void add_directory(InodeId directory_id, InodeId parent_id, const KernelAttributes& attributes,
                     uint64_t sequence, uint64_t attribute_hash = 0);
  // The same for one parent of a file.
  void add_file(InodeId file_id, InodeId parent_id, const KernelAttributes& attributes,
                uint32_t acl_hash, uint64_t sequence, uint64_t attribute_hash = 0);
  // Reports that this mount is about to change `access`, or to remove the object from `parent_id`.
  void add_local_change(InodeId inode_id, InodeId parent_id, const proto::Access& access,
                        uint64_t sequence, pid_t thread_id);
  // Walks can use the former state of a directory until the thread has applied its reply. So the
  // earlier checks of that directory end with that reply, and none counts before
  // finish_local_changes.
  void record_change_reply(pid_t thread_id);
  void finish_local_changes(pid_t thread_id, uint64_t sequence);
  [[nodiscard]] std::vector<pid_t> list_changing_threads(InodeId directory_id) const;
  // Reports the leased state of a directory. `new_parent_id` is the target of a local move.
  void record_current_access(InodeId directory_id, const proto::Access& access,
                             InodeId new_parent_id = 0);
  // Whether a recorded change of the directory may have denied its search to a user, or has moved
  // it. `parent_id` is that of its dentry, or 0. A move does not count if `is_parent_public`, which
  // says that all users may search the path of `parent_id`.
  [[nodiscard]] bool may_be_closed(InodeId directory_id, InodeId parent_id,
                                   bool is_parent_public) const;
  // Reports an entry reply for the object, and whether one of its ancestors may have been closed.
  void record_entry(InodeId inode_id, bool has_closed_ancestor);
  // Reports such a reply for a name in the directory. Returns whether it is the first one since
  // record_attribute_timeout, which reports that walks may pass the directory without a GETATTR.
  [[nodiscard]] bool record_closed_parent(InodeId directory_id) {
    return closed_parent_ids_.insert(directory_id).second;
  }
  void record_attribute_timeout(InodeId directory_id) { closed_parent_ids_.erase(directory_id); }
  [[nodiscard]] bool is_closed_parent(InodeId directory_id) const {
    return closed_parent_ids_.contains(directory_id);
  }
  [[nodiscard]] bool has_entry_beneath_closed_ancestor(InodeId inode_id) const {
    return closed_entry_ids_.contains(inode_id);
  }
  // Lets the methods below accept a file as their directory. Few files need that memory.
  void track_callers(InodeId inode_id);
  [[nodiscard]] std::vector<FormerState> list_former_states(InodeId directory_id) const;
  [[nodiscard]] bool has_change_before(InodeId directory_id, uint64_t sequence) const;
  // Omits the states that had ended before the caller restarted a call, or found the object since.
  [[nodiscard]] std::vector<FormerState> list_observable_states(InodeId inode_id,
                                                                CallerId caller_id,
                                                                uint64_t arrival_sequence) const;
  // Reports that no request waits. A walk that starts before such a time ends soon after it, or
  // sends a request.
  void record_idle_time(TimePoint time);
  [[nodiscard]] bool is_empty() const { return directories_.empty() && files_.empty(); }

  // Reports a request beneath the directory, and returns whether it needs a check.
  [[nodiscard]] bool record_request(InodeId directory_id, CallerId caller_id,
                                    uint64_t arrival_sequence);
  // Whether a request of the caller, since its last check, was waiting during a recall.
  [[nodiscard]] bool has_waited(InodeId directory_id, CallerId caller_id) const;
  // Returns the states that were recalled after the arrival of the first such request.
  [[nodiscard]] std::vector<FormerState> list_states_during_wait(InodeId directory_id,
                                                                 CallerId caller_id) const;
  // The requests of the caller that arrive after `sequence` need no check.
  void record_check(InodeId directory_id, CallerId caller_id, uint64_t sequence);
  void forget_check(InodeId directory_id, CallerId caller_id);
  void forget_checks(InodeId directory_id);

  // `sequence` must exceed that of each recorded state, or be 0 if the walk can still use them.
  void record_lookup(CallerId caller_id, InodeId parent_id, InodeId child_id, uint64_t sequence);
  // Each result is valid until the next call of a non-const method.
  [[nodiscard]] Walk* find_walk(CallerId caller_id);
  [[nodiscard]] Walk& add_walk(CallerId caller_id);

 private:
  struct SequenceRecord {
    uint64_t sequence = 0;
    bool precedes_sweep = false;
  };

  struct Directory {
    std::vector<FormerState> former_states;
    absl::flat_hash_map<CallerId, SequenceRecord> checks;
    absl::flat_hash_map<CallerId, uint64_t> wait_sequences;  // See has_waited.
    std::vector<pid_t> changing_thread_ids;                  // See add_local_change.
    uint64_t first_recall_sequence = UINT64_MAX;
    uint64_t recall_sequence = 0;
    uint64_t applied_sequence = 0;             // The largest among its former states.
    std::optional<InodeId> current_parent_id;  // Set once the state after the recall is known.
    bool has_unapplied_reply = false;          // See record_change_reply.
    bool has_lost_search = false;              // That state admits fewer users than a former one.
    bool precedes_sweep = false;
  };

  struct FileState {
    InodeId file_id = 0;
    InodeId parent_id = 0;
    uint32_t mode = 0;
    uint32_t user_id = 0;
    uint32_t group_id = 0;
    uint32_t acl_hash = 0;
    uint64_t attribute_hash = 0;

    friend auto operator<=>(const FileState&, const FileState&) = default;
  };

  [[nodiscard]] uint64_t get_min_observable_sequence(InodeId inode_id, CallerId caller_id,
                                                     uint64_t arrival_sequence) const;

  absl::flat_hash_map<InodeId, Directory> directories_;
  absl::btree_map<FileState, SequenceRecord> files_;  // With the last recall of each state.
  absl::flat_hash_map<CallerId, Walk> walks_;
  absl::flat_hash_map<InodeId, std::string> acl_values_;
  absl::flat_hash_set<InodeId> closed_entry_ids_;  // See record_entry.
  absl::flat_hash_set<InodeId> closed_parent_ids_;
  absl::flat_hash_map<pid_t, std::vector<InodeId>> changed_ids_;  // By changing thread.
  TimePoint idle_time_;
  uint64_t check_count_ = 0;
};

}  // namespace epochfs::fuse
