#include "fuse/transport/error_file.h"

#include <fcntl.h>
#include <sys/mman.h>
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

// A fault or munmap that waited for a request would hold the lock of the daemon's address space.
// So the page is read first, and `write_back` must leave it clean. The kernel can also start a
// write-back during the store, which then waits for it. The store repeats until `is_stored`.
FileDescriptor store_to_page(const MountLocator& locator, uint64_t node_id,
                             absl::FunctionRef<bool()> is_stored,
                             absl::FunctionRef<void(const FileDescriptor&)> write_back) {
  FileDescriptor file = locator.open_file(node_id, node_id, O_RDWR);
  char byte = 0;
  void* const page = pread(file.get(), &byte, 1, 0) == 1
                         ? mmap(nullptr, 1, PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0)
                         : MAP_FAILED;
  if (page != MAP_FAILED) {
    do {
      madvise(page, 1, MADV_POPULATE_WRITE);  // A store would raise SIGBUS after an abort.
    } while (!is_stored());
    write_back(file);
    munmap(page, 1);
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
