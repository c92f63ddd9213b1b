#include "fuse/transport/error_file.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <utility>

#include "fuse/process/call_registers.h"
#include "fuse/transport/kernel_protocol.h"
#include "fuse/transport/raw_messages.h"
#include "system/thread_files.h"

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

// Only the descriptors of the callers of syncfs lead to a detached mount.
FileDescriptor open_failing_file(const MountLocator& locator) {
  FileDescriptor file = locator.open_file(kFailingNodeId, kFailingNodeId, O_RDWR);
  if (file.is_valid()) {
    return file;
  }
  for (const pid_t thread_id : system::list_other_threads()) {
    if (!file.is_valid() &&
        parse_call_registers(read_call_text(thread_id)).value_or(CallRegisters{}).number ==
            SYS_syncfs) {
      file = locator.open_file(kFailingNodeId, kFailingNodeId, O_RDWR, thread_id);
    }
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
      hook_handle_count_ += is_hook ? 1 : 0;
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
    case FUSE_RELEASE:
      hook_handle_count_ -= is_hook ? 1 : 0;
      [[fallthrough]];
    case FUSE_FSYNC:
      send_reply(0);
      break;
    default:
      send_reply(EIO);  // ENOSYS would disable the opcode for the whole mount.
  }
  return true;
}

ErrorFile::Attempt ErrorFile::set_error(const MountLocator& locator) {
  Attempt attempt{open_failing_file(locator)};
  run_with_process(attempt.file, [&](const StoreProcess& process) {
    attempt.has_succeeded = process.dirty_page(attempt.file) && fsync(attempt.file.get()) != 0;
  });
  return attempt;
}

ErrorFile::Attempt ErrorFile::defer_write_back(const MountLocator& locator,
                                               ReplyWriter write_reply) {
  // The kernel may write the page back before the store is complete.
  const auto try_to_start_deferring = [this] {
    const MutexLock lock(mutex_);
    is_deferring_ = !std::exchange(has_answered_write_, false);
    return is_deferring_;
  };
  Attempt attempt{locator.open_file(kDeferringNodeId, kDeferringNodeId, O_RDWR)};
  run_with_process(attempt.file, [&](const StoreProcess& process) {
    if (const MutexLock lock(mutex_); is_deferring_) {
      attempt.has_succeeded = true;
      return;
    }
    do {
      if (!process.dirty_page(attempt.file)) {
        return;
      }
    } while (!try_to_start_deferring());
    sync_file_range(attempt.file.get(), 0, 0, SYNC_FILE_RANGE_WRITE);
    attempt.has_succeeded = is_page_clean(attempt.file);
    if (!attempt.has_succeeded) {
      stop_deferring(/*error_number=*/0, write_reply);
      fsync(attempt.file.get());
    }
  });
  return attempt;
}

void ErrorFile::stop_deferring(int error_number, ReplyWriter write_reply) {
  const MutexLock lock(mutex_);
  is_deferring_ = false;
  if (const uint64_t request_id = std::exchange(deferred_request_id_, 0); request_id != 0) {
    const fuse_write_out result{.size = 1};
    write_reply(make_reply(request_id, error_number,
                           error_number == 0 ? get_struct_bytes(result) : std::string_view()));
  }
}

// The first process stays, because a later fork can fail. A later one would keep a copy of the
// daemon's caches.
void ErrorFile::run_with_process(const FileDescriptor& file,
                                 absl::FunctionRef<void(const StoreProcess&)> function) {
  if (!file.is_valid()) {
    return;
  }
  const MutexLock lock(process_mutex_);
  const bool is_running = process_ && process_->unmap_page();
  if (!is_running) {
    Result<std::unique_ptr<StoreProcess>> process = StoreProcess::start();
    if (!process) {
      spdlog::warn("concurrent calls of syncfs may share one error: {}", process.error().message);
      return;
    }
    process_ = std::move(*process);
  }
  function(*process_);
  process_->unmap_page();
  if (!is_running && std::exchange(has_started_process_, true)) {
    process_.reset();
  }
}

}  // namespace epochfs::fuse
