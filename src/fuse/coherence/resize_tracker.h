#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <chrono>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "fuse/coherence/coherence_context.h"

namespace epochfs::fuse {

// At this interval, a drain or a release checks whether the call for which it waits is stalled.
inline constexpr Duration kProbeInterval = std::chrono::seconds(1);

// A fallocate that zeroes a range of a file with mappings.
struct Punch {
  ByteRange range;
  std::map<uint64_t, std::string> erased_parts;  // Some of its previous content, by offset.
  // From Client::withhold_mutations, if the servers must keep the remaining content.
  std::shared_ptr<const Sequence> previous_sequence;
  std::map<uint64_t, TimePoint> download_deadlines;  // Of further parts, by offset.
};

// A system call that may still change the kernel's size or truncate its pages; see resizes.cpp.
struct Resize {
  RequestKind kind = RequestKind::kOther;
  uint64_t sequence = 0;    // Of its first request.
  uint64_t size_bytes = 0;  // The end of a write, or the smallest size that a refresh received.
  pid_t thread_id = 0;
  uint64_t request_sequence = sequence;     // Of its last request.
  bool is_applied = true;                   // The mutation of that request is.
  std::function<bool()> is_lock_contended;  // Set while the lock is awaited; see pass_inode_lock.
  bool has_lost_session = false;            // Its request may then wait for a lease again.
  std::optional<KernelAttributes> attributes;  // In the reply to a SETATTR.
  bool keeps_size = false;                     // That reply has the kernel's size, under a lease.
  bool is_misplaced = false;                   // It is an announced append at an outdated size.
  bool has_unknown_data = false;               // It may have copied bytes that no WRITE has shown.
  bool has_outlasted_lease = false;            // Another client may have resized the file since.
  uint64_t probed_sequence = 0;                // `request_sequence` at the last probe.
  uint64_t stored_size_bytes = 0;              // See follow_local_extension.
  bool has_loaded_buffer = false;              // See load_write_buffer.
  bool has_unknown_range = false;              // See reserve_next_part.
  std::vector<ByteRange> written_back_ranges;  // While it has had an unknown range.
  // The size of the file after the last request, if that may be a part of a longer append.
  std::optional<uint64_t> append_end_offset;
  std::shared_ptr<Punch> punch;
  uint64_t stall_sequence = 0;  // The drains that started before this no longer wait for it.
};

// Tracks the system calls that may still change the kernel's size or truncate its pages.
class ResizeTracker : CoherenceContext {
 public:
  explicit ResizeTracker(const CoherenceContext& context) : CoherenceContext(context) {}

  // resizes.cpp
  // Reports that the call of `request`, which has just arrived, holds the lock of that file.
  void record_locked_file(const Request& request, InodeId inode_id);
  [[nodiscard]] bool has_held_lock(InodeId file_id);
  void probe_lock_holder(InodeId file_id, const Task& on_stalled);
  void record_announced_request(const Request& request, bool waits_for_lease);
  void watch_announced_write(InodeId inode_id);
  void end_announced_write(InodeId inode_id);
  void record_lock_holder(Request& request, InodeId inode_id);
  void track_locked_resize(const Request& request, uint64_t size_bytes);
  [[nodiscard]] bool has_outdated_resize(InodeId inode_id);
  Result<void> continue_write(Request& request);
  [[nodiscard]] bool belongs_to_resize(const Request& request) const;
  [[nodiscard]] bool has_locked_resize(InodeId inode_id, RequestKind kind) const;
  [[nodiscard]] bool has_resize(InodeId inode_id) const;
  void end_previous_resizes(Request& request);
  void end_locked_resize(InodeId inode_id);
  void end_applied_setattr(pid_t thread_id);
  void watch_locked_resize(InodeId inode_id);
  Result<void> follow_resize(Request& request, InodeId inode_id, const Resize& resize);
  [[nodiscard]] bool has_refresh_truncated(InodeId inode_id) const;
  Result<void> follow_page_truncation(Request& fill, const Resize& resize,
                                      const client::InodeView& view);
  Result<void> prepare_extension(Request& request, client::Operation& operation, InodeId inode_id,
                                 uint64_t size_bytes);
  void forget_locked_files(const Request& request) {
    locked_file_ids_.erase(request.arrival_sequence);
  }
  void track_setattr_reply(const Request& request, const KernelInode& inode, bool is_leased);
  std::vector<ByteRange> take_written_back_ranges(InodeId inode_id);
  void record_written_back_range(const Request& write_back);
  // Each result is valid until a resize starts or ends.
  [[nodiscard]] const Resize* find_locked_resize(InodeId inode_id) const;
  [[nodiscard]] const Resize* find_refresh_resize(InodeId inode_id) const;
  [[nodiscard]] const Resize* find_announced_write(InodeId inode_id) const;
  void track_refresh_resize(const Request& request, InodeId inode_id, uint64_t size_bytes);
  void end_refresh_resize(InodeId inode_id) { refresh_resizes_.erase(inode_id); }
  void track_announced_write(const Request& request, InodeId inode_id, uint64_t size_bytes,
                             bool is_misplaced);
  // Each part of a pending `write` costs round trips. A fault in its buffer can wait for that part.
  void load_buffer(const Request& write);
  void set_append_end_offset(InodeId inode_id, std::optional<uint64_t> offset) {
    locked_resizes_.at(inode_id).append_end_offset = offset;
  }
  void set_punch(InodeId inode_id, const std::shared_ptr<Punch>& punch) {
    locked_resizes_.at(inode_id).punch = punch;
  }
  void set_unknown_data(InodeId inode_id, bool is_unknown);
  // `write` was appended at another offset, and its call may copy a further part.
  void expect_misplaced_part(const Request& write);
  void record_lost_lease(InodeId inode_id);
  void set_unknown_range(InodeId inode_id, bool is_unknown);
  void record_lost_session();
  // Makes drains wait briefly for the next write of the file, which may repeat a refused one.
  void expect_repetition(InodeId inode_id);
  [[nodiscard]] bool expects_repetition(InodeId inode_id) const {
    return refusal_sequences_.contains(inode_id);
  }
  // Watches the resizes in `ranges` that are not skipped. Returns whether there is none.
  [[nodiscard]] bool watch_resizes(const std::vector<KeyRange>& ranges, bool is_probe_due,
                                   absl::FunctionRef<bool(InodeId, const Resize&)> is_skipped);

  // local_extensions.cpp
  Result<std::optional<uint64_t>> follow_local_extension(Request& request,
                                                         const client::InodeView& view);

 private:
  using Resizes = absl::btree_map<InodeId, Resize>;

  // resizes.cpp
  [[nodiscard]] bool is_next_part(const Request& write) const;
  [[nodiscard]] bool may_continue_write(const Request& request) const;
  [[nodiscard]] bool may_progress(InodeId inode_id, const Resize& resize);
  void probe_resize(Resizes& resizes, InodeId inode_id);

  Resizes locked_resizes_;  // The calls that hold the lock of the inode.
  absl::flat_hash_map<pid_t, InodeId> resized_file_ids_;  // Its keys, by thread.
  // The open files of record_locked_file, by the arrival sequence of the unanswered request.
  absl::btree_multimap<uint64_t, InodeId> locked_file_ids_;
  absl::btree_map<InodeId, uint64_t> refusal_sequences_;  // See expect_repetition.
  Resizes refresh_resizes_;
  Resizes announced_writes_;  // `is_applied` tells that the call has sent its WRITE or FALLOCATE.
};

}  // namespace epochfs::fuse
