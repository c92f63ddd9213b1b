#include "fuse/handlers/io_uring_offsets.h"

#include <absl/strings/match.h>
#include <fcntl.h>
#include <sys/syscall.h>

#include <optional>
#include <string>
#include <utility>

#include "fuse/handlers/handlers.h"
#include "fuse/process/call_registers.h"
#include "fuse/process/thread_status.h"
#include "fuse/process/write_calls.h"
#include "fuse/transport/thread_state.h"
#include "system/kernel_release.h"

namespace epochfs::fuse {
namespace {

// From Linux 6.13 on, io_uring takes the path of O_DIRECT on each direct handle. Linux 7.3 is the
// first that is known to advance the offset there.
bool may_keep_offset_without_direct_flag() {
  const std::pair<int, int> release = system::get_kernel_release();
  return release >= std::pair(6, 13) && release < std::pair(7, 3);
}

// A kernel that advances the offset calls __fuse_direct_IO instead of fuse_direct_IO.
Result<bool> may_keep_offset(FuseRequest& request, const OpenFile& file, int flags) {
  if (!file.mode.is_direct || ((flags & O_DIRECT) == 0 && !may_keep_offset_without_direct_flag())) {
    return false;
  }
  FuseAdapter& adapter = get_adapter(request.handle);
  const SystemCall call = read_system_call(request.thread_id);
  if (call.kind == SystemCallKind::kRunning) {
    return adapter.wait_for_caller_sleep(request);
  }
  const CallRegisters registers = parse_call_registers(call.registers).value_or(CallRegisters{});
  if (!registers.is_worker && registers.number != SYS_io_uring_enter) {
    return false;
  }
  const std::string stack = read_kernel_stack(request.thread_id);
  if (!absl::StrContains(stack, "fuse_direct_IO") && is_thread_runnable(request.thread_id)) {
    return adapter.wait_for_caller_sleep(request);
  }
  return !absl::StrContains(stack, " __fuse_direct_IO");
}

}  // namespace

Result<void> check_io_uring_read(FuseRequest& request, const OpenFile& file, int flags) {
  ASSIGN_OR_RETURN(const bool keeps_offset, may_keep_offset(request, file, flags));
  if (keeps_offset) {
    return make_error(std::errc::invalid_argument,
                      "io_uring can read inode_id={} only with the O_DIRECT flag of its open",
                      request.file_id);
  }
  return {};
}

Result<bool> check_io_uring_write(FuseRequest& request, client::Operation& operation,
                                  uint64_t file_handle, int flags) {
  FuseAdapter& adapter = get_adapter(request.handle);
  ASSIGN_OR_RETURN(const OpenFile* file, adapter.find_open_file(file_handle));
  if (file->io_uring_ranges.get_value({request.file_id, request.range.begin})) {
    ASSIGN_OR_RETURN(const client::InodeView view,
                     operation.get_access_attributes(request.file_id));
    ASSIGN_OR_RETURN(const SystemCall call,
                     adapter.get_coherence().get_requests().read_system_call(request));
    if (request.range.begin < view.get_size_bytes() && !has_offset_argument(call.registers)) {
      return make_error(std::errc{ESTALE},
                        "io_uring has written offset={} of file_handle={} without advancing it",
                        request.range.begin, file_handle);
    }
  }
  return may_keep_offset(request, *file, flags);
}

void record_io_uring_write(const FuseRequest& request, OpenFile& file) {
  file.io_uring_ranges.assign_value(
      {{request.file_id, request.range.begin}, {request.file_id, request.range.end}}, true);
}

}  // namespace epochfs::fuse
