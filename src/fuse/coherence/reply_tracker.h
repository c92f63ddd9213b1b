#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <functional>
#include <map>
#include <string_view>
#include <vector>

#include "fuse/coherence/coherence_context.h"

namespace epochfs::fuse {

// Records the replies that their threads may not have applied, and orders invalidations after them.
class ReplyTracker : CoherenceContext {
 public:
  explicit ReplyTracker(const CoherenceContext& context) : CoherenceContext(context) {}

  // The kernel then ignores the attributes in the replies to earlier requests.
  void invalidate_attributes(InodeId inode_id);
  bool wait_for_mutations(const std::vector<KeyRange>& ranges, const Task& on_done);
  // Must succeed before a change to the links or extended attributes, in the same attempt.
  Result<void> follow_lookups(Request& request, const client::Operation& operation,
                              InodeId inode_id);
  // The same for the object of an entry that is removed or replaced, if it has another link.
  Result<void> prepare_removal(Request& request, client::Operation& operation, InodeId parent_id,
                               std::string_view name);
  void record_listing(const Request& request, InodeId directory_id) {
    record_reply(request, directory_id, 0);
  }
  // Runs `task`, which answers a RELEASE, once the kernel may evict the inode.
  void run_after_lookups(InodeId inode_id, const Task& task);
  // Succeeds once the kernel has applied the local changes of the directory's permissions or parent
  // that were answered before `request` arrived.
  Result<void> follow_directory_changes(Request& request, InodeId directory_id);
  // Postpones `request` until its thread is asleep or has returned from its call.
  Result<void> follow_caller(Request& request) {
    return follow_threads(request, {request.thread_id});
  }
  Result<void> follow_threads(
      Request& request, std::vector<pid_t> thread_ids, const Task& on_done = [] {});
  void record_reply(const Request& request, InodeId parent_id, InodeId child_id,
                    bool drops_pages = false);
  [[nodiscard]] std::vector<pid_t> find_threads(const std::vector<KeyRange>& ranges,
                                                bool is_held_only = false) const;
  void invalidate_inodes(std::vector<InodeId> inode_ids, std::vector<pid_t> thread_ids,
                         Kernel::InodeListCallback on_done);
  void record_notification(InodeId inode_id);
  [[nodiscard]] std::vector<pid_t> find_unlinking_threads(const Request& request,
                                                          InodeId inode_id) const;
  Result<void> follow_revalidations(Request& open, InodeId inode_id);
  Result<void> follow_truncations(Request& fill);
  void probe_stall(InodeId inode_id, const std::function<bool()>& is_progressing,
                   const Task& on_stalled);
  void run_after_all_threads(InodeId inode_id, Task task);
  void forget_reply(pid_t thread_id);
  [[nodiscard]] bool has_reply(pid_t thread_id) const { return last_replies_.contains(thread_id); }
  [[nodiscard]] bool has_truncation_reply(pid_t thread_id) const;
  [[nodiscard]] bool has_page_dropping_reply(InodeId inode_id) const;
  void record_unlink(pid_t thread_id, InodeId inode_id) { unlinked_ids_[thread_id] = inode_id; }
  // Makes the next open follow the replies for the file. Returns false if an open already waits.
  bool record_revalidation(InodeId inode_id) { return revalidated_files_[inode_id] == 0; }
  void forget_revalidations(InodeId inode_id) { revalidated_files_.erase(inode_id); }

 private:
  // The last reply to one thread, which that thread may not have applied yet.
  struct Reply {
    InodeId parent_id = 0;
    InodeId child_id = 0;
    uint64_t sequence = 0;
    // Or it filled or truncated pages. Its thread gets the time to use the lease once.
    bool was_held = false;
    bool is_mutation = false;
    bool is_truncation = false;
    bool affects_all = false;  // A listing, a removal or a rename.
    bool drops_pages = false;  // See would_drop_pages.
  };

  [[nodiscard]] std::vector<pid_t> find_lookup_threads(InodeId inode_id) const;
  void start_thread_scan();

  absl::flat_hash_map<pid_t, Reply> last_replies_;
  absl::btree_map<pid_t, InodeId> unlinked_ids_;  // What a thread in `last_replies_` has unlinked.
  // The files for follow_revalidations, each with the sequence since which opens wait, or 0.
  absl::flat_hash_map<InodeId, uint64_t> revalidated_files_;
  std::map<InodeId, std::vector<Task>> thread_scan_tasks_;  // They follow the next scan.
  bool is_scanning_threads_ = false;
  bool is_trimming_replies_ = false;
};

}  // namespace epochfs::fuse
