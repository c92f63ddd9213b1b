#include "fuse/process/write_calls.h"

#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <string>

#include "base/units.h"
#include "fuse/process/call_registers.h"
#include "fuse/process/process_memory.h"
#include "fuse/process/submissions.h"

namespace epochfs::fuse {
namespace {

// These bound the work and the memory for one WRITE.
constexpr uint64_t kMaxSubmissionBytes = 8 * kMiB;
constexpr uint64_t kMaxComparedBytes = 256 * kMiB;

}  // namespace

WritePosition parse_write_position(std::string_view text, bool has_append_flag) {
  constexpr uint64_t kNoAppendFlag = 0x20;  // RWF_NOAPPEND, since Linux 6.9.
  // The pwritev2 of i386 and of 32-bit ARM. Their 64-bit kernels leave both numbers unassigned.
  constexpr std::array<int64_t, 3> kPwritev2Numbers{SYS_pwritev2, 379, 393};
  // The last two are the io_submit of those architectures, and no write on a 64-bit one.
  constexpr std::array<int64_t, 4> kAsynchronousNumbers{SYS_io_uring_enter, SYS_io_submit, 248,
                                                        246};
  const std::optional<CallRegisters> call = parse_call_registers(text);
  if (!call) {
    return text == kRunningCallText ? WritePosition::kPending : WritePosition::kUnknown;
  }
  if (call->is_worker || std::ranges::count(kAsynchronousNumbers, call->number) != 0) {
    return WritePosition::kAsynchronous;
  }
  const uint64_t flags =
      std::ranges::count(kPwritev2Numbers, call->number) != 0 ? call->arguments[5] : 0;
  return (flags & RWF_APPEND) != 0 || (has_append_flag && (flags & kNoAppendFlag) == 0)
             ? WritePosition::kEndOfFile
             : WritePosition::kOffset;
}

bool has_offset_argument(std::string_view text) {
  const std::optional<CallRegisters> call = parse_call_registers(text);
  return call && (call->number == SYS_pwrite64 || call->number == SYS_pwritev ||
                  call->number == SYS_io_submit ||
                  (call->number == SYS_pwritev2 && call->arguments[3] != UINT64_MAX));
}

std::optional<bool> is_submitted_append(pid_t thread_id, uint64_t offset, std::string_view data) {
  std::optional<bool> is_append;
  uint64_t compared_bytes = 0;
  for (const Submission& write : list_submissions(thread_id, TransferKind::kWrite)) {
    if (!write.is_append && write.offset != UINT64_MAX &&
        offset - write.offset >= (write.is_vectored ? kMaxSubmissionBytes : write.count)) {
      continue;
    }
    std::string content;
    for (const ByteRange& buffer :
         list_buffers(thread_id, write.address, write.count, write.is_vectored)) {
      compared_bytes += buffer.end - buffer.begin;
      if (buffer.end - buffer.begin > kMaxSubmissionBytes - content.size() ||
          compared_bytes > kMaxComparedBytes) {
        return std::nullopt;
      }
      content += read_memory(thread_id, buffer);
    }
    if (memmem(content.data(), content.size(), data.data(), data.size()) != nullptr) {
      if (is_append.value_or(write.is_append) != write.is_append) {
        return std::nullopt;
      }
      is_append = write.is_append;
    }
  }
  return is_append;
}

bool has_submitted_append(pid_t thread_id) {
  return std::ranges::any_of(list_submissions(thread_id, TransferKind::kWrite),
                             &Submission::is_append);
}

void load_write_buffer(pid_t thread_id, std::string_view registers) {
  const auto [number, arguments, is_worker] =
      parse_call_registers(registers).value_or(CallRegisters{.number = -1});
  const bool is_vectored = number == SYS_writev || number == SYS_pwritev || number == SYS_pwritev2;
  if (!is_vectored && number != SYS_write && number != SYS_pwrite64) {
    return;
  }
  const uint64_t page_bytes = getpagesize();
  uint64_t remaining_page_count = INT32_MAX / page_bytes;  // The kernel shortens a longer write.
  for (const ByteRange& buffer : list_buffers(thread_id, arguments[1], arguments[2], is_vectored)) {
    for (uint64_t address = buffer.begin; address < buffer.end;
         address += page_bytes - (address % page_bytes)) {
      if (remaining_page_count-- == 0 || read_memory(thread_id, {address, address + 1}).empty()) {
        return;
      }
    }
  }
}

}  // namespace epochfs::fuse
