#include "fuse/transport/error_file.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <utility>

#include "fuse/transport/kernel_protocol.h"
#include "fuse/transport/raw_messages.h"

namespace epochfs::fuse {
namespace {

// No cluster has this many shards.
constexpr uint64_t kFailingNodeId = make_id(UINT16_MAX, 1);
constexpr uint64_t kDeferringNodeId = make_id(UINT16_MAX, 2);

std::string make_reply(uint64_t request_id, int error_number, std::string_view body) {
  return std::string(get_struct_bytes(make_reply_header(request_id, error_number, body)))
      .append(body);
}

// Calls cachestat(2), which the headers of Linux 6.1 lack. Returns false if that fails.
bool is_page_clean(const FileDescriptor& file) {
  constexpr int kCachestatNumber = 451;
  const std::array<uint64_t, 2> range{};
  struct {
    uint64_t cached_count, dirty_count, write_back_count, evicted_count, recently_evicted_count;
  } status{};
  return syscall(kCachestatNumber, file.get(), range.data(), &status, 0) == 0 &&
         status.dirty_count == 0 && status.write_back_count == 0;
}

// Stores to the first page of `file` once, and again for each byte from `socket`. Confirms each
// store there. Follows the fork of a process with threads, so it makes only async-signal-safe
// calls.
[[noreturn]] void serve_stores(int file, int socket) {
  dup2(socket, STDIN_FILENO);
  dup2(file, STDOUT_FILENO);
  close_range(STDOUT_FILENO + 1, UINT32_MAX, 0);  // The FUSE device would prevent an abort.
  void* const page = mmap(nullptr, 1, PROT_READ | PROT_WRITE, MAP_SHARED, STDOUT_FILENO, 0);
  // A store instruction would raise SIGBUS after an abort.
  for (char byte = 0; page != MAP_FAILED && madvise(page, 1, MADV_POPULATE_WRITE) == 0 &&
                      send(STDIN_FILENO, &byte, 1, MSG_NOSIGNAL) == 1 &&
                      TEMP_FAILURE_RETRY(read(STDIN_FILENO, &byte, 1)) == 1;) {
  }
  _exit(0);
}

// The kernel can start a write-back during the store, whose fault then waits for that WRITE with
// the lock of its address space. A worker may need that lock before it replies, so a child process
// stores. The store repeats until `is_stored`. `write_back` precedes the end of the mapping.
FileDescriptor store_to_page(const MountLocator& locator, uint64_t node_id,
                             absl::FunctionRef<bool()> is_stored,
                             absl::FunctionRef<void(const FileDescriptor&)> write_back) {
  FileDescriptor file = locator.open_file(node_id, node_id, O_RDWR);
  std::array<int, 2> ends{};
  if (!file.is_valid() || socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()) != 0) {
    return file;
  }
  const FileDescriptor socket(ends[0]);
  const pid_t child_id = fork();
  if (child_id == 0) {
    serve_stores(file.get(), ends[1]);
  }
  close(ends[1]);
  for (char byte = 0; TEMP_FAILURE_RETRY(read(socket.get(), &byte, 1)) == 1;
       send(socket.get(), &byte, 1, MSG_NOSIGNAL)) {
    if (is_stored()) {
      write_back(file);
      break;
    }
  }
  shutdown(socket.get(), SHUT_RDWR);
  if (child_id > 0) {
    TEMP_FAILURE_RETRY(waitpid(child_id, nullptr, 0));
  }
  return file;
}

}  // namespace

bool ErrorFile::try_to_serve_request(const char* request, std::string& replies) {
  const auto header = load_struct<fuse_in_header>(request);
  const bool is_hook = header.nodeid == kUnmountHookNodeId;
  if (is_hook ? header.opcode == FUSE_FLUSH
              : header.nodeid != kFailingNodeId && header.nodeid != kDeferringNodeId) {
    return false;
  }
  const auto send_reply = [&](int error_number, std::string_view body = {}) {
    replies += make_reply(header.unique, error_number, body);
  };
  const fuse_attr attributes{
      .ino = header.nodeid, .size = 1, .mode = S_IFREG | S_IRUSR | S_IWUSR, .nlink = 1};
  const MutexLock lock(mutex_);
  switch (header.opcode) {
    case FUSE_FORGET:
      break;
    case FUSE_LOOKUP:
      send_reply(0, get_struct_bytes(fuse_entry_out{.nodeid = header.nodeid, .attr = attributes}));
      break;
    case FUSE_GETATTR:
      send_reply(0, get_struct_bytes(fuse_attr_out{.attr = attributes}));
      break;
    case FUSE_OPEN:
      send_reply(0, get_struct_bytes(fuse_open_out{.open_flags = is_hook ? 0U : FOPEN_NOFLUSH}));
      break;
    case FUSE_READ:
      send_reply(0, get_struct_bytes('\0'));
      break;
    case FUSE_WRITE:
      if (header.nodeid != kDeferringNodeId) {
        send_reply(EIO);
      } else if (is_deferring_) {
        deferred_request_id_ = header.unique;
      } else {
        has_answered_write_ = true;
        send_reply(0, get_struct_bytes(fuse_write_out{.size = 1}));
      }
      break;
    case FUSE_FSYNC:
    case FUSE_RELEASE:
      send_reply(0);
      break;
    default:
      send_reply(EIO);  // ENOSYS would disable the opcode for the whole mount.
  }
  return true;
}

FileDescriptor ErrorFile::set_error(const MountLocator& locator) {
  return store_to_page(
      locator, kFailingNodeId, [] { return true; },
      [](const FileDescriptor& file) { fsync(file.get()); });
}

FileDescriptor ErrorFile::set_error_at_abort(
    const MountLocator& locator, absl::FunctionRef<void(std::string_view)> write_reply) {
  const auto try_to_start_deferring = [this] {
    const MutexLock lock(mutex_);
    is_deferring_ = !std::exchange(has_answered_write_, false);
    return is_deferring_;
  };
  return store_to_page(
      locator, kDeferringNodeId, try_to_start_deferring, [&](const FileDescriptor& file) {
        sync_file_range(file.get(), 0, 0, SYNC_FILE_RANGE_WRITE);
        if (is_page_clean(file)) {
          return;
        }
        {
          const MutexLock lock(mutex_);
          is_deferring_ = false;
          if (deferred_request_id_ != 0) {
            write_reply(
                make_reply(deferred_request_id_, 0, get_struct_bytes(fuse_write_out{.size = 1})));
          }
        }
        fsync(file.get());
      });
}

}  // namespace epochfs::fuse
