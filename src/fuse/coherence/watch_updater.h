#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "fuse/coherence/access_update.h"
#include "fuse/coherence/coherence_context.h"

namespace epochfs::fuse {

// Revokes the node id of a directory, calls forget_inode, and returns that id.
using RevokeCallback = std::function<uint64_t(InodeId directory_id)>;

[[nodiscard]] bool is_temporary_name(std::string_view name);  // See temporary_names.cpp.

// Applies other clients' changes to the sizes, owners and paths that the kernel uses unleased.
class WatchUpdater : CoherenceContext {
 public:
  explicit WatchUpdater(const CoherenceContext& context) : CoherenceContext(context) {}

  // watches.cpp
  [[nodiscard]] std::vector<InodeId> list_watched_inodes(const KeyRange& range);
  // Reports a new inode of the kernel, until forget_type.
  void record_type(InodeId inode_id, proto::FileType type);
  void forget_type(InodeId inode_id) { special_file_ids_.erase(inode_id); }
  bool apply_update(const proto::WatchUpdate& update, const Task& on_done);
  // Call it in the attempt that changes the owner or path of the inode.
  void record_watchers(Request& request, InodeId inode_id);
  // Reports that the reply to an applied mutation waits for those clients.
  void start_watcher_wait(Request& request, const NamesByDirectory& changed_names);
  // Reports that a request fails although its mutation is applied.
  void record_cancelled_change(const Request& request);
  void update_access(InodeId inode_id, const Task& on_done);
  // An update runs until its walk has ended, even if it was answered earlier.
  [[nodiscard]] bool is_updating(InodeId inode_id) const {
    return updating_ids_.contains(inode_id);
  }
  void run_access_update(const std::shared_ptr<AccessUpdate>& update);
  void set_revoke_callback(RevokeCallback callback) { revoke_directory_ = std::move(callback); }
  void end_watcher_wait(const Request& request) {
    watcher_wait_locks_.erase(request.arrival_sequence);
    unanswered_moves_.erase(request.arrival_sequence);
  }

  // watched_paths.cpp
  // Reports that a RENAME is applied. The kernel moves its dentries only after the reply.
  void record_local_move(const Request& request) {
    unanswered_moves_[request.arrival_sequence] = request.changed_ids;
  }
  // Whether the dentry of a directory may have another parent than `view`.
  [[nodiscard]] bool is_misplaced(const client::InodeView& view);
  Result<void> follow_missed_move(Request& request, const client::InodeView& view);

  // temporary_names.cpp
  // Returns nothing unless `name` is a temporary name; see temporary_names.cpp. Otherwise the reply
  // must name the resulting inode, or be absent for 0.
  std::optional<InodeId> look_up_temporary_name(const Request& request, std::string_view name);

 private:
  // watches.cpp
  [[nodiscard]] bool needs_watch(InodeId inode_id);
  void update_unless_idle(InodeId inode_id, const Task& on_done);
  Result<void> advance_access_update(AccessUpdate& update, client::Operation& operation);
  void poll_access_update(const std::shared_ptr<AccessUpdate>& update);
  void answer_access_update(AccessUpdate& update);

  // watched_paths.cpp
  [[nodiscard]] bool has_unanswered_move(InodeId directory_id) const;
  Result<void> update_path(AccessUpdate& update, client::Operation& operation);
  void finish_parent_change(AccessUpdate& update);
  Result<void> displace_directory(AccessUpdate& update, client::Operation& operation,
                                  const std::string& path);
  [[nodiscard]] Task start_walk(AccessUpdate& update);
  tl::unexpected<Error> walk_path(
      AccessUpdate& update, std::string path, const Task& on_done = [] {});
  Result<std::string> find_current_path(AccessUpdate& update, client::Operation& operation);
  void record_temporary_names(const AccessUpdate& update);
  void prepare_repeated_walk(AccessUpdate& update);
  Result<std::string> find_current_name(AccessUpdate& update, client::Operation& operation,
                                        InodeId parent_id, InodeId directory_id);

  // watched_sizes.cpp
  void update_size(InodeId inode_id, const Task& on_done);
  void raise_unknown_size(InodeId inode_id, const Task& on_done);
  void raise_watched_size(KernelInode& inode, InodeId inode_id, uint64_t size_bytes,
                          const Task& on_done);
  void apply_committed_size(InodeId inode_id, uint64_t read_sequence, const Task& on_done,
                            const proto::Status* status);
  void answer_after_expiry(InodeId inode_id, uint64_t size_bytes, const Task& on_done);
  void poll_condition(const std::function<bool()>& is_done, const Task& on_done);

  // departed_directories.cpp
  Result<bool> has_left_mount(client::Operation& operation, InodeId directory_id);
  tl::unexpected<Error> revoke_subtree(AccessUpdate& update);
  void revoke_directories(const absl::btree_set<InodeId>& directory_ids, const Task& on_done);

  // temporary_names.cpp
  std::string add_temporary_name(InodeId inode_id);

  // misnamed_dentries.cpp
  Result<std::vector<AccessUpdate::MisnamedDentry>> list_misnamed_dentries(
      const AccessUpdate& update, client::Operation& operation);
  Result<void> unhash_misnamed_dentries(AccessUpdate& update, client::Operation& operation);
  void drop_names(NamesByDirectory names, absl::FunctionRef<uint64_t(InodeId)> get_node_id,
                  const Task& on_done);

  RevokeCallback revoke_directory_;
  absl::flat_hash_map<std::string, InodeId> temporary_names_;
  absl::btree_multiset<InodeId> updating_ids_;
  absl::btree_multiset<InodeId> reparented_ids_;  // Of the updates with `changes_parent`.
  absl::btree_set<InodeId> special_file_ids_;
  std::vector<RequestPointer> update_waiters_;
  std::vector<RequestPointer> walk_waiters_;
  uint32_t walk_count_ = 0;  // The updates that are looking up a path.
  // The inodes that each request which waits for watchers has locked, by its arrival sequence.
  // kRenameLockId stands for the kernel's lock on renames between directories.
  absl::btree_multimap<uint64_t, InodeId> watcher_wait_locks_;
  // The directories of each applied RENAME without a reply, by its arrival sequence.
  absl::btree_map<uint64_t, std::vector<InodeId>> unanswered_moves_;
};

}  // namespace epochfs::fuse
