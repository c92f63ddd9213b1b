// A stat during an extension by this mount.
//
// The kernel stores the new size only when the extending call continues after its last reply. A
// stat returns the size in its own reply, so a page fault below that size could raise SIGBUS.

#include "base/probe.h"
#include "fuse/coherence/coherence.h"

namespace epochfs::fuse {

// Returns a size that the kernel has stored, if that must replace the size of `view` in the reply.
Result<std::optional<uint64_t>> ResizeTracker::follow_local_extension(
    Request& request, const client::InodeView& view) {
  const InodeId inode_id = view.inode_id;
  const uint64_t size_bytes = view.get_size_bytes();
  const auto entry = locked_resizes_.find(inode_id);
  // has_unapplied_extension covers a direct write.
  if (entry == locked_resizes_.end() || entry->second.kind == RequestKind::kDirectWrite ||
      entry->second.size_bytes != size_bytes || entry->second.stored_size_bytes == size_bytes ||
      !attributes_.is_file_open(inode_id)) {
    return std::nullopt;
  }
  const Resize& resize = entry->second;
  if (request.has_awaited_size) {
    if (request.awaited_size_bytes >= size_bytes) {
      return std::nullopt;
    }
    // Another wait would let a series of extensions starve the request.
    replies_.invalidate_attributes(inode_id);
    return request.awaited_size_bytes;
  }
  request.awaited_size_bytes = size_bytes;
  if (attributes_.is_raising_size(inode_id) ||
      requests_.has_held_request(inode_id, [&](const Request& other) {
        return other.is_truncation && belongs_to_resize(other);
      })) {
    return requests_.wait_for_activity(request, inode_id);
  }
  // After raise_size, a truncation would find its size unchanged and keep the last page.
  if (resize.kind == RequestKind::kMutation) {
    if (replies_.has_truncation_reply(resize.thread_id)) {
      request.has_awaited_size = true;
      RETURN_IF_ERROR(replies_.follow_threads(request, {resize.thread_id}));
    }
    return std::nullopt;
  }
  PROBE("fuse.stat_raises_size");
  attributes_.raise_size(
      inode_id, size_bytes, [this, inode_id, size_bytes, sequence = resize.sequence] {
        if (const auto current = locked_resizes_.find(inode_id);
            current != locked_resizes_.end() && current->second.sequence == sequence) {
          current->second.stored_size_bytes = size_bytes;
        }
        for (const RequestPointer& waiter : requests_.get_activity_waiters(inode_id)) {
          waiter->has_awaited_size |=
              waiter->awaited_size_bytes != 0 && waiter->awaited_size_bytes <= size_bytes;
        }
      });
  return requests_.wait_for_activity(request, inode_id);
}

}  // namespace epochfs::fuse
