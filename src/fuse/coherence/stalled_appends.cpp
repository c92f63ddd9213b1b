// Cached appends that sleep on their buffer while their offset is outdated.
//
// Such an append copies its data over another client's as soon as it wakes, without a request.
// Reads wait for its WRITE. A page fault cannot, because the append would sleep on its page. So the
// copy can erase a store, which the daemon reports as a loss if the append has outlasted its lease.

#include <sys/syscall.h>

#include <optional>

#include "base/probe.h"
#include "fuse/coherence/coherence.h"
#include "fuse/process/call_registers.h"

namespace epochfs::fuse {
namespace {

bool is_read_below(const SystemCall& call, InodeId inode_id, uint64_t end_offset) {
  const CallRegisters registers = parse_call_registers(call.registers).value_or(CallRegisters{});
  const uint64_t size_bytes = registers.arguments[2];
  return registers.number == SYS_pread64 && call.source_id == inode_id &&
         size_bytes <= end_offset && registers.arguments[3] <= end_offset - size_bytes;
}

}  // namespace

// Postpones `request` until the announced write is stalled. Returns its call, unless that has
// returned or is no append.
Result<std::optional<SystemCall>> WriteCoherence::find_stalled_append(Request& request,
                                                                      InodeId inode_id) {
  const Resize& write = *resizes_.find_announced_write(inode_id);
  RETURN_IF_ERROR(resizes_.follow_resize(request, inode_id, write));
  ASSIGN_OR_RETURN(SystemCall call, requests_.inspect_thread(request, write.thread_id));
  if (call.kind != SystemCallKind::kRunning && !call.is_write) {
    resizes_.end_announced_write(inode_id);  // The next holder of the lock hides its return.
    return std::nullopt;
  }
  if (call.data_change == DataChange::kAtOffset) {
    resizes_.set_unknown_data(inode_id, false);
    return std::nullopt;
  }
  return call;
}

Result<void> WriteCoherence::follow_unknown_data(Request& request, InodeId inode_id) {
  if (const Resize* write = resizes_.find_announced_write(inode_id);
      write == nullptr || !write->has_unknown_data) {
    return {};
  }
  ASSIGN_OR_RETURN(const SystemCall own_call, requests_.read_system_call(request));
  if (own_call.is_seek) {
    resizes_.record_lock_holder(request, inode_id);
    return {};
  }
  if (is_read_below(own_call, inode_id, inodes_.find_inode(inode_id)->min_size_bytes)) {
    return {};
  }
  append_states_[inode_id].has_size_waiter = true;
  resizes_.watch_announced_write(inode_id);
  ASSIGN_OR_RETURN(const std::optional<SystemCall> call, find_stalled_append(request, inode_id));
  if (!call) {
    return {};
  }
  PROBE("fuse.read_follows_stalled_append");
  request.resize_sequence = 0;  // Repeats the check for a stall.
  return requests_.poll_request(request);
}

// A dirty page has had the bytes of a stalled append. The report fails all later mutations, so it
// follows the WRITE of that append.
void WriteCoherence::record_erased_stores(InodeId inode_id) {
  PROBE("fuse.append_may_have_erased_stores");
  for (const RequestPointer& write : requests_.get_held_requests(inode_id)) {
    if (write->kind == RequestKind::kCachedWrite) {
      write->has_erased_stores = true;
      return;
    }
  }
  report_erased_stores(inode_id);
}

void WriteCoherence::report_erased_stores(InodeId inode_id) {
  ++lost_write_back_counts_[inode_id];
  pages_.report_lost_pages(
      inode_id,
      make_error(std::errc::io_error,
                 "an append at an outdated size has overwritten a dirty page of inode_id={}",
                 inode_id)
          .value());
}

}  // namespace epochfs::fuse
