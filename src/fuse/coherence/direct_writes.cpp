// Direct writes whose system call may not have returned.
//
// The kernel raises its size to the end of a write only when that call returns. Before that, Linux
// 6.12 drops the written pages, and so sleeps on a held fill. If another client truncated the file
// meanwhile, the kernel's size would then exceed the file's, and a read would return zeros. So a
// drain first waits for the lock of the inode, which that call holds, and fills are still answered.

#include <algorithm>
#include <utility>

#include "base/probe.h"
#include "fuse/coherence/coherence.h"

namespace epochfs::fuse {

void Coherence::track_direct_write(const Request& request) {
  direct_writes_.try_emplace(
      request.file_id, DirectWrite{request.arrival_sequence, request.range.end, request.thread_id});
  if (request.thread_id != 0) {
    direct_write_file_ids_[request.thread_id] = request.file_id;
  }
}

// Ends the direct writes that have returned, or that `request` continues at a higher offset.
void Coherence::end_previous_direct_writes(const Request& request) {
  if (request.kind == RequestKind::kDirectWrite || request.kind == RequestKind::kCachedWrite ||
      request.is_truncation) {
    end_direct_write(request.file_id);
  }
  // A read-ahead can arrive after a later request of its thread.
  if (const auto entry = direct_write_file_ids_.find(request.thread_id);
      entry != direct_write_file_ids_.end() && request.kind != RequestKind::kPageFill) {
    end_direct_write(entry->second);
  }
}

void Coherence::end_direct_write(InodeId inode_id) {
  const auto write = direct_writes_.find(inode_id);
  if (write == direct_writes_.end()) {
    return;
  }
  if (KernelInode* inode = inodes_.find_inode(inode_id);
      inode != nullptr && inode->reported.size_bytes < write->second.end_offset) {
    inode->is_size_confirmed = false;  // The call has outlasted the lease.
    inode->has_shrunk = true;
  }
  direct_write_file_ids_.erase(write->second.thread_id);
  direct_writes_.erase(write);
  if (!drains_.empty()) {
    post_task([this] { review_drains(); });
  }
}

// Ends the direct write of the file, if it has one, once its call has released the inode's lock.
void Coherence::watch_direct_write(InodeId inode_id) {
  const auto write = direct_writes_.find(inode_id);
  if (write == direct_writes_.end() || std::exchange(write->second.is_lock_awaited, true)) {
    return;
  }
  PROBE("fuse.recall_waits_for_direct_write");
  kernel_.expire_names(inode_id, {"."}, [this, inode_id, sequence = write->second.sequence] {
    if (const auto current = direct_writes_.find(inode_id);
        current != direct_writes_.end() && current->second.sequence == sequence) {
      end_direct_write(inode_id);
    }
  });
}

// Returns whether the direct writes to the files of the drain have returned. If `has_timed_out` and
// the writer sleeps, it assumes that the holder of the lock depends on another lease.
bool Coherence::pass_direct_writes(const Drain& drain, bool has_timed_out) {
  bool is_complete = true;
  for (const auto& [inode_id, write] : direct_writes_) {
    if (drain.contains_inode(inode_id)) {
      watch_direct_write(inode_id);
      is_complete = is_complete && has_timed_out && held_request_count_ != 0 &&
                    kernel_.read_system_call(write.thread_id).kind != SystemCallKind::kRunning;
    }
  }
  return is_complete;
}

// A drain waits only for a write that arrived before it, so a series of writes cannot starve it.
bool Coherence::must_follow_drain(const Request& write) const {
  return std::ranges::any_of(drains_, [&](const Drain& drain) {
    return drain.contains_inode(write.file_id) &&
           (drain.phase >= Drain::Phase::kPages || drain.start_sequence < write.arrival_sequence);
  });
}

}  // namespace epochfs::fuse
