// Cached writes whose announcement a fatal signal has withdrawn.
//
// Such a call still zeroes the pages from the kernel's size up to its offset, and sleeps on their
// fills. If that size was outdated, it would zero the data of another client.

#include <sys/syscall.h>

#include <algorithm>
#include <array>
#include <memory>
#include <string>
#include <utility>

#include "base/probe.h"
#include "fuse/coherence/coherence.h"
#include "fuse/process/call_registers.h"
#include "fuse/process/thread_status.h"
#include "system/mount_table.h"
#include "system/thread_files.h"

namespace epochfs::fuse {
namespace {

// The first argument of each is the descriptor that it changes.
constexpr auto kDestinationFirstNumbers = std::to_array<int64_t>(
    {SYS_write, SYS_pwrite64, SYS_writev, SYS_pwritev, SYS_pwritev2, SYS_sendfile, SYS_fallocate});

bool is_in_killed_call(pid_t thread_id) {
  const std::optional<ThreadStatus> status = read_thread_status(thread_id);
  return status && status->has_fatal_signal && (status->is_runnable || status->is_uninterruptible);
}

std::optional<uint64_t> find_destination_descriptor(const CallRegisters& call) {
  if (call.number == SYS_splice || call.number == SYS_copy_file_range) {
    return call.arguments[2];
  }
  return std::ranges::count(kDestinationFirstNumbers, call.number) != 0
             ? std::optional(call.arguments[0])
             : std::nullopt;
}

// Whether `mount` may forward a write to a file with another inode number, in the same thread.
bool may_be_stacked(const system::MountEntry& mount) {
  return mount.type == "overlay" || mount.type == "aufs" || mount.type == "ecryptfs" ||
         (mount.type.starts_with("fuse") && !mount.is_epochfs());
}

// False if the destination of the thread's call is unknown or may be `inode_id`. Can block.
bool is_writing_other_file(pid_t thread_id, InodeId inode_id) {
  const std::optional<CallRegisters> call = parse_call_registers(read_call_text(thread_id));
  const auto descriptor = call ? find_destination_descriptor(*call) : std::nullopt;
  if (!descriptor ||
      read_descriptor_field(thread_id, *descriptor, "ino:").value_or(inode_id) == inode_id) {
    return false;
  }
  const std::optional<uint64_t> mount_id = read_descriptor_field(thread_id, *descriptor, "mnt_id:");
  std::string table_text;
  std::getline(system::open_thread_file(thread_id, "mountinfo"), table_text, '\0');
  return std::ranges::any_of(system::parse_mount_table(table_text), [&](const auto& mount) {
    return mount_id && mount.mount_id == std::to_string(*mount_id) && !may_be_stacked(mount);
  });
}

}  // namespace

// An execve or exit kills the other threads of its process, and then closes their files. A failed
// chown, a getxattr or a write with a bad buffer also leaves an announcement without a WRITE.
bool WriteCoherence::has_abandoned_write(InodeId inode_id, pid_t closing_thread_id) const {
  const Resize* write = resizes_.find_announced_write(inode_id);
  const auto state = append_states_.find(inode_id);
  if (write == nullptr || write->is_applied || write->thread_id == closing_thread_id ||
      state == append_states_.end() || has_address_space(write->thread_id)) {
    return false;
  }
  const std::optional<ThreadStatus> status = read_thread_status(closing_thread_id);
  return status && status->process_id == state->second.announcing_process_id &&
         (status->thread_count == 1 || !has_address_space(closing_thread_id));
}

// Postpones `fill` while such a write may have held the lock of the inode since before the last
// raise_size. Fails if that write is stalled.
Result<void> WriteCoherence::follow_killed_write(Request& fill) {
  const InodeId inode_id = fill.file_id;
  const auto state = append_states_.find(inode_id);
  if (state == append_states_.end() || state->second.raise_sequence == 0 ||
      state->second.cached_handle_count == 0 ||
      fill.range.end <= inodes_.find_inode(inode_id)->outdated_sizes.begin ||
      resizes_.find_announced_write(inode_id) != nullptr ||
      requests_.has_held_request(inode_id, [](const Request& other) {
        return other.holds_inode_lock || other.is_truncation ||
               other.kind == RequestKind::kCachedWrite || other.kind == RequestKind::kDirectWrite;
      })) {
    return {};
  }
  const uint64_t raise_sequence = state->second.raise_sequence;
  if (std::exchange(fill.scanned_raise_sequence, raise_sequence) != raise_sequence) {
    const auto thread_ids = std::make_shared<std::vector<pid_t>>();
    PROBE("fuse.killed_write_scan");
    fill.is_scanning_threads = true;
    kernel_.run_inspection(
        [thread_ids, inode_id] {
          *thread_ids = system::list_other_threads();
          std::erase_if(*thread_ids, [inode_id](pid_t thread_id) {
            return !is_in_killed_call(thread_id) || is_writing_other_file(thread_id, inode_id);
          });
        },
        [&fill, thread_ids, resume = requests_.make_resume_task(fill)] {
          fill.killed_thread_ids = std::move(*thread_ids);
          fill.is_scanning_threads = false;
          resume();
        });
    return tl::unexpected(Error{kPostponed});
  }
  for (std::vector<pid_t>& thread_ids = fill.killed_thread_ids; !thread_ids.empty();
       thread_ids.pop_back()) {
    ASSIGN_OR_RETURN(const SystemCall call, requests_.inspect_thread(fill, thread_ids.back()));
    if ((call.is_zeroing_pages || call.kind == SystemCallKind::kRunning) &&
        is_in_killed_call(call.thread_id)) {
      RETURN_IF_ERROR(resizes_.follow_resize(
          fill, inode_id, {.sequence = raise_sequence, .thread_id = call.thread_id}));
      if (call.kind == SystemCallKind::kRunning) {
        continue;  // It does not sleep on this fill.
      }
      PROBE("fuse.fill_blocks_killed_write");
      return make_error(std::errc::io_error,
                        "the killed thread_id={} may zero offset={} of inode_id={}", call.thread_id,
                        fill.range.begin, inode_id);
    }
  }
  return {};
}

}  // namespace epochfs::fuse
