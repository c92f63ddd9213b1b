#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <array>
#include <cstdint>
#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "fuse/coherence/access_update.h"
#include "fuse/coherence/coherence_context.h"

namespace epochfs::fuse {

// The error of a revalidation after which the kernel must unhash the dentry, and send a new LOOKUP.
inline constexpr std::errc kDentryRefused = std::errc::identifier_removed;

struct EntryReply {
  std::optional<client::InodeView> child;  // Absent if the name is.
  Duration entry_timeout{};
  Duration attribute_timeout{};
  std::optional<int64_t> kernel_time_ns;  // Replaces the modification time of `child`.
  bool has_former_name = false;           // The walk has found `child` before its rename.
};

// Makes the kernel's dentries follow the leases: entry replies, fences, placeholders and restarts.
class NameCoherence : CoherenceContext {
 public:
  explicit NameCoherence(const CoherenceContext& context) : CoherenceContext(context) {}

  // names.cpp
  Result<EntryReply> look_up_entry(Request& request, client::Operation& operation,
                                   InodeId parent_id, std::string_view name);
  // Returns the reply that instantiates the inode of a file handle, which has no name.
  Result<EntryReply> look_up_inode(Request& request, client::Operation& operation,
                                   InodeId inode_id);
  // Returns the reply to a request that has created or linked `child`.
  EntryReply make_entry(const Request& request, InodeId parent_id, std::string_view name,
                        const std::optional<client::InodeView>& child);
  // Returns the attributes for one entry of a READDIRPLUS, if it should have any.
  std::optional<EntryReply> make_listed_entry(const Request& request, client::Operation& operation,
                                              InodeId directory_id, const client::EntryView& entry);
  void release_orphan(InodeId inode_id);
  void record_removal(const Request& request, InodeId parent_id, std::string_view name);
  void record_rename(const Request& request, InodeId source_parent_id, std::string_view source_name,
                     InodeId target_parent_id, std::string_view target_name, bool is_exchange);
  // Fails with ESTALE, which makes the kernel repeat the call. Succeeds if that restart is used up.
  Result<void> restart_truncating_open(Request& request, InodeId inode_id);
  // Fails with ESTALE, unless the kernel has restarted the call already.
  Result<void> restart_call_once(Request& request);
  // Precedes an ESTALE because a directory on the path of `call` has left `former_parent_id`. The
  // restart may find another moved directory there, whose dentry it could not move.
  void prepare_restart_after_move(Request& request, InodeId former_parent_id,
                                  const SystemCall& call);
  // Only the last such directory of each thread is kept.
  void record_removed_directory_search(pid_t thread_id, InodeId directory_id);
  [[nodiscard]] bool has_searched_removed_directory(pid_t thread_id, InodeId directory_id) const;
  [[nodiscard]] bool may_use_lost_search_permission(InodeId directory_id);
  Result<void> pass_fence(Request& request, InodeId directory_id);
  void raise_fence(InodeId directory_id);
  void lower_fence(InodeId directory_id);
  void fence_directory(InodeId directory_id, std::vector<std::string> names = {});
  void record_cleared_mode_bits(InodeId inode_id);
  void evict_unused_entries();
  // Records whether the answer to `request` restarts its call.
  void record_restart(Request& request);
  [[nodiscard]] bool is_fenced(InodeId directory_id) const {
    return fences_.contains(directory_id);
  }
  void forget_restart(pid_t thread_id) { restarted_calls_.erase(thread_id); }

  // moved_directories.cpp
  Result<void> confirm_moved_entry(Request& request, client::Operation& operation,
                                   InodeId parent_id);
  [[nodiscard]] bool has_moved_entry(InodeId parent_id) const;
  // Precedes the reply to the GETATTR that confirm_moved_entry has admitted.
  void finish_moved_entry(const Request& request, InodeId inode_id);

  // outdated_dentries.cpp
  // Must succeed directly before a removal or rename changes `entry`; see outdated_dentries.cpp.
  // Returns whether the kernel may have checked the call against another object.
  Result<bool> check_dentry(Request& request, client::Operation& operation,
                            const client::ChangedEntry& entry);

  // placeholders.cpp
  // Like record_locked_file, for the file that the name denotes in the kernel.
  void record_locked_entry(const Request& request, InodeId parent_id, std::string_view name);
  // Returns the inode whose state answers the requests that only read `inode_id`. It differs for a
  // readable placeholder; see placeholders.cpp.
  [[nodiscard]] InodeId resolve_placeholder(InodeId inode_id) const;
  [[nodiscard]] Task track_recalled_names(InodeId directory_id,
                                          const std::vector<std::string>& names,
                                          bool has_timeout = true);
  void run_after_directory_lock(InodeId directory_id, std::vector<Task> tasks);
  [[nodiscard]] bool is_readable_placeholder(InodeId inode_id) const {
    return readable_placeholders_.contains(inode_id);
  }
  KernelInode& get_placeholder_copy(InodeId placeholder_id) {
    return readable_placeholders_.at(placeholder_id).kernel_copy;
  }
  void forget_placeholder(InodeId placeholder_id);
  void release_placeholders(InodeId orphan_id);
  [[nodiscard]] bool is_moving(InodeId directory_id) const {
    return moving_directory_ids_.contains(directory_id);
  }
  void forget_substitution(InodeId inode_id) { substituted_ids_.erase(inode_id); }

  // failed_revalidations.cpp
  // Reports that ENOENT for this RENAME would unhash a directory that still has its name.
  void track_failed_rename(Request& request, InodeId directory_id);
  // Reports the answer to any request. `code` is zero for a success.
  void finish_revalidation(const Request& request, std::errc code);
  // Whether a revalidation of its old name can leave the dentry unhashed that `update` has moved.
  [[nodiscard]] bool may_unhash_dentry(const AccessUpdate& update) const;

  // mount_points.cpp
  // Returns the directory whose dentry the LOOKUP may revalidate, or 0. Call it at the arrival.
  InodeId start_revalidation(Request& request, InodeId parent_id, std::string_view name);
  // Completes `request.revalidation`, whose directory has had `name`, and resumes the request.
  tl::unexpected<Error> find_mounts(Request& request, std::string_view name);
  // Reports that an update has moved the dentry of the directory to its current path.
  void record_current_path(InodeId directory_id) { unmovable_directory_ids_.erase(directory_id); }
  // Counts the daemon's own lookups that got EINTR because they would have detached mounts.
  [[nodiscard]] uint64_t get_refused_walk_count() const { return refused_walk_count_; }
  // Fails with ESTALE if the call has received the directory for a name that it has lost.
  Result<void> restart_after_revalidation(Request& request, InodeId directory_id);
  // Returns the error for a LOOKUP that has failed with `error`, which keeps the mounts beneath it.
  tl::unexpected<Error> fail_lookup(Request& request, InodeId parent_id, std::string_view name,
                                    const Error& error);

  // mount_moves.cpp
  // Must succeed before a rename that moves the object of the name.
  Result<void> prepare_mount_move(Request& request, InodeId parent_id, std::string_view name);
  [[nodiscard]] bool is_mount_move(const Request& request) const;
  // Must succeed before the reply to that rename, which has changed the names in `parent_ids`.
  Result<void> fence_mount_move(Request& request, const std::vector<InodeId>& parent_ids);
  void finish_mount_move(const Request& request);

 private:
  // The fences of one directory.
  struct Fences {
    uint32_t fence_count = 0;
    uint32_t untimed_fence_count = 0;  // Their names may not have started their timeouts.
    Duration fence_end_time{};         // On the poll clock, when the stale dentries have timed out.
    // Each has one of the fences, at which only its own thread waits.
    std::vector<SystemCall> repeated_calls;
  };

  // A name without a lease, whose dentry the holder of the directory's lock may have found earlier.
  struct RecalledName {
    InodeId parent_id = 0;
    std::string name;
    bool has_timeout = false;
    bool is_replaced = false;  // A removal or rename on this mount has replaced that dentry.
    absl::flat_hash_set<pid_t> updated_thread_ids;  // They have looked the name up since.
    // The registers of each call that it has given a placeholder, by thread and directory.
    std::map<std::pair<pid_t, InodeId>, std::string> placeholder_lookups;
    std::vector<InodeId> fenced_ids;
  };

  using RecalledNames = std::multimap<InodeId, RecalledName>;  // By the inode that they named.

  // A placeholder that answers GETATTR, GETXATTR, READLINK and LOOKUP for its inode.
  struct ReadablePlaceholder {
    InodeId inode_id = 0;
    KernelInode kernel_copy;  // Only its reported owner and ACL are set.
    uint32_t orphan_report_count = 0;
  };

  // The name at which a call has found a moved directory, so that the kernel may restart it.
  struct MovedEntry {
    std::string name;
    std::string registers;
    TimePoint expiry_time;
    uint32_t repeat_count = 0;
    bool is_absent = false;         // At the last GETATTR of the parent by that thread.
    bool must_restart = false;      // See keep_mounts. The key then has the moved directory itself.
    std::weak_ptr<Request> waiter;  // That GETATTR. The entry does not expire while it waits.
  };

  // A rename that may move a directory with mounts beneath it.
  struct MountMove {
    std::vector<InodeId> scanned_ids;  // The directories that find_mounts has examined for it.
    std::vector<InodeId> fenced_ids;
    bool has_mounts = false;
  };

  // names.cpp
  KernelInode& record_lookup(const client::InodeView& view);
  bool claim_restart(Request& request, const std::string& registers);
  void start_fence_timeout(Fences& fences) const;
  void look_up_next_orphan();

  // moved_directories.cpp
  [[nodiscard]] bool may_move_dentry(InodeId inode_id, InodeId parent_id) const;
  Result<bool> can_use_placeholder(Request& request, const SystemCall& call, std::string_view name);
  Result<bool> is_restarted_change(Request& request, InodeId parent_id, std::string_view name,
                                   const client::InodeView& child);
  Result<EntryReply> make_moved_entry(Request& request, InodeId parent_id, std::string_view name,
                                      const client::InodeView& child);
  [[nodiscard]] bool was_absent_during_call(const SystemCall& call, InodeId parent_id,
                                            std::string_view name) const;
  void add_moved_entry(InodeId parent_id, std::string_view name, const SystemCall& call);
  void move_directory(InodeId parent_id, InodeId directory_id);
  void prepare_restart(InodeId parent_id, const SystemCall& call);
  void repeat_lookups(InodeId parent_id, const SystemCall& call);
  void raise_move_fence(InodeId directory_id);
  void lower_move_fence(InodeId directory_id);

  // mount_moves.cpp
  void record_former_name(InodeId parent_id, std::string_view name);
  Result<std::optional<EntryReply>> revalidate_former_name(Request& request,
                                                           client::Operation& operation,
                                                           InodeId parent_id,
                                                           std::string_view name);

  // failed_revalidations.cpp
  using RevalidationKey = std::pair<uint64_t, InodeId>;  // The arrival sequence and the directory.
  // A LOOKUP that may revalidate the dentry of a directory, until that dentry is hashed again.
  struct TrackedRevalidation {
    RequestPointer request;  // Null once it is answered.
    InodeId parent_id = 0;
    std::string name;
    bool was_recorded = false;              // The directory had the name when the request arrived.
    uint64_t rehash_sequence = UINT64_MAX;  // Set when the update that hashes the dentry starts.
  };
  void track_revalidation(Request& request, InodeId parent_id, std::string_view name);
  void rehash_dentry(const RevalidationKey& key);

  // mount_points.cpp
  Result<bool> revalidates_directory(Request& request, InodeId directory_id);
  Result<std::optional<EntryReply>> keep_mounts(Request& request, client::Operation& operation,
                                                InodeId parent_id, std::string_view name);
  Result<std::optional<EntryReply>> refuse_revalidation(const Request& request,
                                                        client::Operation& operation,
                                                        InodeId parent_id, std::string_view name);

  // outdated_dentries.cpp
  tl::unexpected<Error> restart_entry_change(Request& request, const client::ChangedEntry& entry);
  void invalidate_misapplied_inodes(const Request& request);

  // placeholders.cpp
  [[nodiscard]] std::vector<RecalledNames::iterator> find_recalled_names(
      InodeId parent_id, std::string_view name) const;
  void record_replaced_dentry(InodeId parent_id, std::string_view name);
  Result<bool> needs_placeholder(Request& request, client::Operation& operation, InodeId parent_id,
                                 std::string_view name, const client::InodeView& child);
  EntryReply substitute_entry(InodeId parent_id, std::string_view name,
                              const client::InodeView& child, bool is_readable);
  EntryReply make_placeholder(client::InodeView child, bool is_readable);
  void fence_placeholders(Request& request);
  void record_link_change(InodeId inode_id);

  std::map<RevalidationKey, TrackedRevalidation> tracked_revalidations_;
  absl::btree_multiset<InodeId> moving_directory_ids_;
  absl::btree_set<InodeId> unmovable_directory_ids_;  // See refuse_revalidation.
  std::vector<Task> move_callbacks_;                  // Run when the next of those has moved.
  absl::btree_set<InodeId> mount_path_ids_;    // find_mounts has seen them on the path of a mount.
  std::map<uint64_t, MountMove> mount_moves_;  // By the arrival of the request.
  // The directories that recently had each name before a local rename, and the preceding such map.
  std::array<absl::btree_map<Key, InodeId>, 2> former_names_;
  TimePoint former_name_sweep_time_;
  uint64_t refused_walk_count_ = 0;
  uint64_t moving_lookup_count_ = 0;  // LOOKUP replies that named one of those.
  std::map<std::pair<InodeId, pid_t>, MovedEntry> moved_entries_;  // By parent and thread.
  absl::flat_hash_map<InodeId, ReadablePlaceholder> readable_placeholders_;
  absl::flat_hash_map<pid_t, std::string> restarted_calls_;  // See claim_restart.
  absl::flat_hash_map<pid_t, InodeId> searched_removed_ids_;
  RecalledNames recalled_names_;
  std::multimap<Key, RecalledNames::iterator> recalled_name_keys_;
  absl::flat_hash_set<InodeId> substituted_ids_;  // The inodes that have had a placeholder.
  // The tasks for the next job of run_after_directory_lock, in each directory that has a job.
  std::map<InodeId, std::vector<Task>> lock_queues_;
  // Until these times, the names of a directory that was fenced are not cached.
  absl::btree_map<InodeId, TimePoint> contention_end_times_;
  std::deque<InodeId> orphan_ids_;  // Directories to look up. The lookup of the first is running.
  Duration max_entry_timeout_{};
  std::map<InodeId, Fences> fences_;  // None has a `fence_count` of 0.
};

}  // namespace epochfs::fuse
