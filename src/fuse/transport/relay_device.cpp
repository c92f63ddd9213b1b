#include "fuse/transport/relay_device.h"

#include <fcntl.h>
#include <poll.h>
#include <sched.h>
#include <spdlog/spdlog.h>
#include <sys/eventfd.h>
#include <sys/mman.h>
#include <sys/mount.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <csignal>
#include <utility>

#include "base/thread_name.h"
#include "base/thread_start.h"
#include "fuse/transport/raw_messages.h"
#include "system/detached_mount.h"
#include "system/fuse_control.h"

namespace epochfs::fuse {
namespace {

constexpr int kUnmountPollIntervalMs = 50;
constexpr int kAbortPollIntervalMs = 10;
constexpr int kAbortTimeoutMs = 3000;
// A request has at most one page of data.
constexpr size_t kRequestHeaderBytes = FUSE_MIN_READ_BUFFER;

// `kept_descriptors` need not be sorted.
void close_other_descriptors(std::array<int, 4> kept_descriptors) {
  std::ranges::sort(kept_descriptors);
  int first_descriptor = 0;
  for (const int descriptor : kept_descriptors) {
    if (first_descriptor < descriptor) {
      close_range(first_descriptor, descriptor - 1, 0);
    }
    first_descriptor = descriptor + 1;
  }
  close_range(first_descriptor, UINT32_MAX, 0);
}

// The last process of a mount namespace unmounts it, and the holder would then wait for its own
// reply. The copies are private before they are detached, so no other namespace loses a mount.
bool enter_empty_mount_namespace() {
  return chdir("/") == 0 && unshare(CLONE_NEWNS) == 0 &&
         mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr) == 0 &&
         umount2("/", MNT_DETACH) == 0;
}

void set_termination_action(sighandler_t action) {
  for (const int signal_number : {SIGHUP, SIGINT, SIGTERM}) {
    std::ignore = std::signal(signal_number, action);
  }
}

}  // namespace

void RelayDevice::Unmapper::operator()(char* address) const { munmap(address, size_bytes); }

Result<RelayDevice::Mapping> RelayDevice::map_shared_memory(size_t size_bytes, int protection,
                                                            int descriptor) {
  const int flags = MAP_SHARED | (descriptor < 0 ? MAP_ANONYMOUS : 0);
  void* const address = mmap(nullptr, size_bytes, protection, flags, descriptor, 0);
  if (address == MAP_FAILED) {
    return make_system_error("cannot map the memory of the sync relay");
  }
  return Mapping(static_cast<char*>(address), {size_bytes});
}

Result<std::unique_ptr<RelayDevice>> RelayDevice::create() {
  std::unique_ptr<RelayDevice> relay(new RelayDevice());
  RETURN_IF_ERROR(relay->attach_device());
  return relay;
}

// The last close of the device waits for its writes, so it needs a server or an abort.
RelayDevice::~RelayDevice() {
  resident_pages_.reset();
  if (!is_relaying_) {
    // The mount can outlive the image, and the kernel logs a failed write-back. The first call can
    // wait for a WRITE that dirties the other page.
    fsync(device_.descriptor.get());
    fsync(device_.descriptor.get());
    if (holder_id_ > 0) {
      kill(holder_id_, SIGKILL);
      waitpid(holder_id_, nullptr, 0);
    }
    device_ = {};
  }
  eventfd_write(stop_event_.get(), 1);
  server_thread_ = {};
  holder_pipe_ = {};
  connection_ = {};
}

Result<void> RelayDevice::attach_device() {
  ASSIGN_OR_RETURN(request_, map_shared_memory(kRequestHeaderBytes + page_bytes_,
                                               PROT_READ | PROT_WRITE, /*descriptor=*/-1));
  // An exiting process releases its files by descending descriptor. So the device gets a lower one
  // than the connection, and its last close waits for no reply of the same process.
  FileDescriptor device_slot(open("/dev/null", O_RDONLY | O_CLOEXEC));
  const FileDescriptor fuse_device(open("/dev/fuse", O_RDWR | O_CLOEXEC | O_NONBLOCK));
  connection_ = FileDescriptor(fcntl(fuse_device.get(), F_DUPFD_CLOEXEC, device_slot.get() + 1));
  stop_event_ = FileDescriptor(eventfd(0, EFD_CLOEXEC));
  if (!device_slot.is_valid() || !connection_.is_valid() || !stop_event_.is_valid()) {
    return make_system_error("cannot open /dev/fuse for the sync relay");
  }
  ASSIGN_OR_RETURN(const FileDescriptor mount,
                   system::make_detached_mount("fuse", {{"fd", std::to_string(connection_.get())},
                                                        {"rootmode", fmt::format("{:o}", S_IFREG)},
                                                        {"user_id", std::to_string(getuid())},
                                                        {"group_id", std::to_string(getgid())}}));
  server_thread_ = start_required_thread([this](const auto&) {
    set_thread_name("sync-relay");
    while (read_request(stop_event_.get(), /*timeout_ms=*/-1) &&
           answer_request([this] { return save_changes_(); })) {
    }
  });
  const FileDescriptor image(
      open(fmt::format("/proc/self/fd/{}", mount.get()).c_str(), O_RDWR | O_CLOEXEC));
  // Linux 6.1 gives a loop device the size that it has cached, which is 0 before the first stat.
  struct stat attributes{};
  if (!image.is_valid() || fstat(image.get(), &attributes) != 0) {
    return make_system_error("cannot open the image of the sync relay");
  }
  ASSIGN_OR_RETURN(device_, system::attach_loop_device(image));
  if (dup3(device_.descriptor.get(), device_slot.get(), O_CLOEXEC) < 0) {
    return make_system_error(fmt::format("cannot duplicate the descriptor of {}", device_.path));
  }
  device_.descriptor = std::move(device_slot);
  return {};
}

Result<void> RelayDevice::start_relaying(std::function<SaveResult()> save_changes,
                                         const FileDescriptor& connection_directory) {
  ASSIGN_OR_RETURN(resident_pages_,
                   map_shared_memory(image_.size(), PROT_READ, device_.descriptor.get()));
  if (mlock(resident_pages_.get(), image_.size()) != 0) {
    return make_system_error(fmt::format("cannot lock the pages of {} in memory", device_.path));
  }
  RETURN_IF_ERROR(start_holder(connection_directory));
  save_changes_ = std::move(save_changes);
  is_relaying_ = true;
  if (!dirty_page(0)) {
    return make_system_error(fmt::format("cannot write to {}", device_.path));
  }
  return {};
}

Result<void> RelayDevice::start_holder(const FileDescriptor& connection_directory) {
  std::array<int, 2> pipe_ends{};
  if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, pipe_ends.data()) != 0) {
    return make_system_error("cannot create a socket pair");
  }
  FileDescriptor holder_end(pipe_ends[0]);
  holder_pipe_ = FileDescriptor(pipe_ends[1]);
  holder_id_ = fork();
  if (holder_id_ < 0) {
    return make_system_error("cannot start the holder of the sync relay");
  }
  if (holder_id_ == 0) {
    hold_device(holder_end.get(), connection_directory.get());
  }
  // Until the holder has detached its copy of the mount, an unmount would wait for no save.
  holder_end = {};
  if (char byte = 0; TEMP_FAILURE_RETRY(read(holder_pipe_.get(), &byte, 1)) != 1) {
    spdlog::warn(
        "the holder of the sync relay cannot leave the mount namespace. If this daemon is killed, "
        "syncfs fails only once for each descriptor");
  }
  return {};
}

// Follows the fork of a process with threads, so it makes only async-signal-safe calls.
void RelayDevice::hold_device(int pipe_descriptor, int directory_descriptor) {
  // A kill of the daemon's process group, or of all processes with its name, must miss this one.
  setsid();
  prctl(PR_SET_NAME, "sync-relay");
  set_termination_action(SIG_IGN);
  close_other_descriptors(
      {pipe_descriptor, directory_descriptor, connection_.get(), device_.descriptor.get()});
  if (!enter_empty_mount_namespace() || mlock(resident_pages_.get(), image_.size()) != 0 ||
      write(pipe_descriptor, "1", 1) != 1) {
    _exit(1);
  }
  for (char byte = 0; read(pipe_descriptor, &byte, 1) < 0 && errno == EINTR;) {
  }
  sigset_t signals;
  sigemptyset(&signals);
  set_termination_action(SIG_IGN);  // Discards those that are pending.
  set_termination_action(SIG_DFL);
  pthread_sigmask(SIG_SETMASK, &signals, nullptr);
  // The abort of the mount sets the error that concurrent callers need; see ErrorFile.
  for (int elapsed_ms = 0; elapsed_ms < kAbortTimeoutMs &&
                           system::read_request_count(directory_descriptor).value_or(0) != 0;
       elapsed_ms += kAbortPollIntervalMs) {
    poll(nullptr, 0, kAbortPollIntervalMs);
  }
  is_relaying_ = true;
  do {
    answer_request([] { return SaveResult::kFailed; });
  } while (system::read_request_count(directory_descriptor) &&
           read_request(/*stop_descriptor=*/-1, kUnmountPollIntervalMs));
  close(connection_.get());
  _exit(0);
}

bool RelayDevice::read_request(int stop_descriptor, int timeout_ms) {
  std::array<pollfd, 2> events{{{connection_.get(), POLLIN, 0}, {stop_descriptor, POLLIN, 0}}};
  poll(events.data(), events.size(), timeout_ms);
  return events[1].revents == 0 &&
         (read(connection_.get(), request_.get(), kRequestHeaderBytes + page_bytes_) > 0 ||
          errno == EAGAIN || errno == EINTR || errno == ENOENT);
}

bool RelayDevice::answer_request(absl::FunctionRef<SaveResult()> save_changes) {
  const auto header = load_struct<fuse_in_header>(request_.get());
  const auto send_reply = [&](int error_number, std::string_view body = {}) {
    write_raw_reply(connection_.get(), header.unique, error_number, body);
  };
  switch (header.opcode) {
    case 0:  // There is no request.
    case FUSE_INTERRUPT:
    case FUSE_FORGET:
    case FUSE_BATCH_FORGET:
      break;
    case FUSE_INIT:
      send_reply(0,
                 get_struct_bytes(fuse_init_out{.major = FUSE_KERNEL_VERSION,
                                                .minor = FUSE_KERNEL_MINOR_VERSION,
                                                .max_write = static_cast<uint32_t>(page_bytes_)}));
      break;
    case FUSE_GETATTR:
      send_reply(0, get_struct_bytes(fuse_attr_out{.attr_valid = kConstantAttributeTimeoutSeconds,
                                                   .attr = {.ino = header.nodeid,
                                                            .size = image_.size(),
                                                            .mode = S_IFREG | S_IRUSR | S_IWUSR,
                                                            .nlink = 1}}));
      break;
    case FUSE_OPEN:
      send_reply(0, get_struct_bytes(fuse_open_out{}));
      break;
    case FUSE_STATFS:
      send_reply(0, get_struct_bytes(fuse_statfs_out{.st = {.bsize = 512}}));
      break;
    case FUSE_READ: {
      const auto arguments = load_arguments<fuse_read_in>(request_.get());
      send_reply(0, std::string_view(image_).substr(
                        std::min<size_t>(arguments.offset, image_.size()), arguments.size));
      break;
    }
    case FUSE_WRITE: {
      // Linux 6.1 sends a WRITE for each sector. Only the last one of a page counts.
      const auto arguments = load_arguments<fuse_write_in>(request_.get());
      const size_t end_offset = arguments.offset + arguments.size;
      SaveResult result = SaveResult::kSaved;
      if (is_relaying_ && end_offset % page_bytes_ == 0) {
        // A length of 0 tells the holder that the other page is dirty already.
        const bool is_dirty = header.len == 0 || dirty_page(end_offset / page_bytes_ % 2);
        std::memset(request_.get(), 0, sizeof(header.len));
        result = is_dirty ? save_changes() : SaveResult::kFailed;
      }
      if (result == SaveResult::kStopped && is_relaying_) {
        return false;
      }
      if (result == SaveResult::kFailed) {
        send_reply(EIO);
      } else {
        send_reply(0, get_struct_bytes(fuse_write_out{.size = arguments.size}));
      }
      break;
    }
    default:
      send_reply(ENOSYS);
  }
  std::memset(request_.get(), 0, sizeof(header));
  return true;
}

bool RelayDevice::dirty_page(size_t page_index) const {
  return pwrite(device_.descriptor.get(), image_.data(), page_bytes_,
                static_cast<off_t>(page_index * page_bytes_)) > 0;
}

}  // namespace epochfs::fuse
