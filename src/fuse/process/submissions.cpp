#include "fuse/process/submissions.h"

#include <linux/aio_abi.h>
#include <linux/io_uring.h>
#include <sys/syscall.h>

#include <algorithm>
#include <iterator>

#include "fuse/process/call_registers.h"
#include "fuse/process/process_memory.h"

namespace epochfs::fuse {
namespace {

// Bounds the work and the memory for one request.
constexpr uint64_t kMaxSubmissionCount = 65536;

std::vector<Submission> list_aio_submissions(pid_t thread_id, const CallArguments& arguments,
                                             bool is_write) {
  std::vector<Submission> submissions;
  for (const uint64_t address :
       read_array<uint64_t>(thread_id, arguments[2], std::min(arguments[1], kMaxSubmissionCount))) {
    for (const iocb& entry : read_array<iocb>(thread_id, address, 1)) {
      const bool is_vectored =
          entry.aio_lio_opcode == (is_write ? IOCB_CMD_PWRITEV : IOCB_CMD_PREADV);
      if (is_vectored || entry.aio_lio_opcode == (is_write ? IOCB_CMD_PWRITE : IOCB_CMD_PREAD)) {
        submissions.push_back({(entry.aio_rw_flags & RWF_APPEND) != 0, is_vectored,
                               static_cast<uint64_t>(entry.aio_offset), entry.aio_buf,
                               entry.aio_nbytes});
      }
    }
  }
  return submissions;
}

// The submission queues are readable from Linux 6.10 on.
std::vector<Submission> list_io_uring_submissions(pid_t thread_id, bool is_write) {
  std::vector<Submission> submissions;
  for (const MemoryMapping& mapping : list_mappings(thread_id)) {
    if (mapping.path != "anon_inode:[io_uring]" || mapping.file_offset != IORING_OFF_SQES) {
      continue;
    }
    const uint64_t count =
        std::min((mapping.addresses.end - mapping.addresses.begin) / sizeof(io_uring_sqe),
                 kMaxSubmissionCount - submissions.size());
    for (const io_uring_sqe& entry :
         read_array<io_uring_sqe>(thread_id, mapping.addresses.begin, count)) {
      const bool is_vectored = entry.opcode == (is_write ? IORING_OP_WRITEV : IORING_OP_READV);
      if (is_vectored || entry.opcode == (is_write ? IORING_OP_WRITE : IORING_OP_READ) ||
          entry.opcode == (is_write ? IORING_OP_WRITE_FIXED : IORING_OP_READ_FIXED)) {
        submissions.push_back(
            {(entry.rw_flags & RWF_APPEND) != 0, is_vectored, entry.off, entry.addr, entry.len});
      }
    }
  }
  return submissions;
}

}  // namespace

std::vector<Submission> list_submissions(pid_t thread_id, TransferKind kind) {
  const bool is_write = kind == TransferKind::kWrite;
  std::vector<Submission> submissions = list_io_uring_submissions(thread_id, is_write);
  if (const auto call = parse_call_registers(read_call_text(thread_id));
      call && call->number == SYS_io_submit) {
    std::ranges::copy(list_aio_submissions(thread_id, call->arguments, is_write),
                      std::back_inserter(submissions));
  }
  return submissions;
}

}  // namespace epochfs::fuse
