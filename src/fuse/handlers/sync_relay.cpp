#include "fuse/handlers/sync_relay.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>

#include "model/range_map.h"
#include "system/detached_mount.h"

namespace epochfs::fuse {
namespace {

SyncRelay& get_relay(fuse_req_t handle) {
  return *static_cast<SyncRelay*>(FuseChannel::get_handler_context(handle));
}

}  // namespace

Result<std::unique_ptr<SyncRelay>> SyncRelay::start(net::ThreadedRuntime& runtime) {
  std::unique_ptr<SyncRelay> relay(new SyncRelay());
  ASSIGN_OR_RETURN(const FileDescriptor image, relay->open_image(runtime));
  ASSIGN_OR_RETURN(relay->device_, system::attach_loop_device(image));
  RETURN_IF_ERROR(relay->start_holder());
  return relay;
}

SyncRelay::~SyncRelay() {
  adapter_ = nullptr;
  // The mount can outlive the image, and the kernel logs a failed write-back.
  fsync(device_.descriptor.get());
  device_ = {};
  holder_pipe_ = FileDescriptor();
  if (holder_pid_ > 0) {
    waitpid(holder_pid_, nullptr, 0);
  }
}

Result<void> SyncRelay::start_relaying(FuseAdapter& adapter) {
  adapter_ = &adapter;
  return dirty_page();
}

// The range is beyond the page, so the call waits for no write and only collects the error.
void SyncRelay::clear_error() const {
  sync_file_range(device_.descriptor.get(), std::ssize(image_), 1, SYNC_FILE_RANGE_WAIT_BEFORE);
}

fuse_lowlevel_ops SyncRelay::make_operations() {
  fuse_lowlevel_ops operations{};
  operations.getattr = [](fuse_req_t handle, fuse_ino_t inode_id, fuse_file_info*) {
    struct stat attributes{};
    attributes.st_ino = inode_id;
    attributes.st_mode = S_IFREG | S_IRUSR | S_IWUSR;
    attributes.st_nlink = 1;
    attributes.st_size = std::ssize(get_relay(handle).image_);
    fuse_reply_attr(handle, &attributes, 0);
  };
  operations.read = [](fuse_req_t handle, fuse_ino_t, size_t size_bytes, off_t offset,
                       fuse_file_info*) {
    const std::string_view image = get_relay(handle).image_;
    const std::string_view data = image.substr(std::min<size_t>(offset, image.size()), size_bytes);
    fuse_reply_buf(handle, data.data(), data.size());
  };
  operations.write = [](fuse_req_t handle, fuse_ino_t, const char*, size_t size_bytes, off_t,
                        fuse_file_info*) {
    get_relay(handle).pending_write_ = PendingWrite{handle, size_bytes};
  };
  return operations;
}

Result<FileDescriptor> SyncRelay::open_image(net::ThreadedRuntime& runtime) {
  // The kernel may throttle dirty_page, so it runs outside the lock.
  const auto serializer = [this, &runtime](absl::FunctionRef<void()> run_handler) {
    runtime.run_serialized(run_handler);
    if (const std::optional<PendingWrite> write = std::exchange(pending_write_, std::nullopt)) {
      const Result<void> dirtying_result = adapter_ != nullptr ? dirty_page() : Result<void>();
      runtime.run_serialized([&] { answer_write(*write, dirtying_result); });
    }
  };
  ASSIGN_OR_RETURN(channel_,
                   FuseChannel::create(serializer, make_operations(), {.mount_options = "rw"}));
  const FileDescriptor device(open("/dev/fuse", O_RDWR | O_CLOEXEC));
  if (!device.is_valid()) {
    return make_system_error("cannot open /dev/fuse");
  }
  ASSIGN_OR_RETURN(const FileDescriptor mount,
                   system::make_detached_mount("fuse", {{"fd", std::to_string(device.get())},
                                                        {"rootmode", fmt::format("{:o}", S_IFREG)},
                                                        {"user_id", std::to_string(getuid())},
                                                        {"group_id", std::to_string(getgid())}}));
  // libfuse takes over the descriptor that such a path names.
  RETURN_IF_ERROR(
      channel_->mount_at(fmt::format("/dev/fd/{}", fcntl(device.get(), F_DUPFD_CLOEXEC, 0)), this));
  FileDescriptor image(
      open(fmt::format("/proc/self/fd/{}", mount.get()).c_str(), O_RDWR | O_CLOEXEC));
  // Linux 6.1 gives a loop device the size that it has cached, which is 0 before the first stat.
  struct stat attributes{};
  if (!image.is_valid() || fstat(image.get(), &attributes) != 0) {
    return make_system_error("cannot open the image of the sync relay");
  }
  return image;
}

// The last close of the device writes to the image. A killed daemon would wait forever for its own
// reply, so a child process holds the device, and exits when the pipe closes.
Result<void> SyncRelay::start_holder() {
  std::array<int, 2> pipe_ends{};
  if (pipe2(pipe_ends.data(), O_CLOEXEC) != 0) {
    return make_system_error("cannot create a pipe");
  }
  const FileDescriptor read_end(pipe_ends[0]);
  holder_pipe_ = FileDescriptor(pipe_ends[1]);
  holder_pid_ = fork();
  if (holder_pid_ < 0) {
    return make_system_error("cannot start the holder of the sync relay");
  }
  if (holder_pid_ == 0) {
    setsid();  // The daemon leaves the process group of the mount command too.
    dup2(read_end.get(), STDIN_FILENO);
    dup2(device_.descriptor.get(), STDOUT_FILENO);
    close_range(STDERR_FILENO, UINT32_MAX, 0);
    char byte = 0;
    _exit(static_cast<int>(read(STDIN_FILENO, &byte, 1)));
  }
  return {};
}

// A write of the whole page reads nothing, so it cannot wait for the relay's own worker.
Result<void> SyncRelay::dirty_page() const {
  if (pwrite(device_.descriptor.get(), image_.data(), image_.size(), 0) < 0) {
    return make_system_error(fmt::format("cannot write to {}", device_.path));
  }
  return {};
}

void SyncRelay::answer_write(const PendingWrite& write, const Result<void>& dirtying_result) {
  FuseAdapter* const adapter = adapter_;
  if (adapter == nullptr) {
    fuse_reply_write(write.handle, write.size_bytes);
    return;
  }
  if (is_stopped_) {
    fuse_reply_err(write.handle, ENOTCONN);
    return;
  }
  const auto save = [size_bytes = write.size_bytes, dirtying_result](
                        FuseRequest& request, client::Operation& operation) -> Result<void> {
    RETURN_IF_ERROR(operation.save_mutations());
    RETURN_IF_ERROR(dirtying_result);
    fuse_reply_write(request.handle, size_bytes);
    return {};
  };
  adapter->run_after_write_back(kAllKeys, adapter->make_request(write.handle, save));
}

}  // namespace epochfs::fuse
