#include "fuse/handlers/sync_relay.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>

#include "fuse/handlers/handlers.h"
#include "system/detached_mount.h"
#include "system/external_program.h"
#include "system/loop_device.h"

namespace epochfs::fuse {
namespace {

constexpr uint64_t kImageBytes = kMiB;

SyncRelay& get_relay(fuse_req_t handle) {
  return *static_cast<SyncRelay*>(FuseChannel::get_handler_context(handle));
}

// Returns the number of bytes of the range that lie within the image.
size_t clamp_to_image(off_t offset, size_t size_bytes) {
  return std::min<uint64_t>(size_bytes, kImageBytes - std::min<uint64_t>(offset, kImageBytes));
}

}  // namespace

Result<std::unique_ptr<SyncRelay>> SyncRelay::start(net::ThreadedRuntime& runtime,
                                                    FuseAdapter& adapter) {
  std::unique_ptr<SyncRelay> relay(new SyncRelay(adapter));
  ASSIGN_OR_RETURN(const FileDescriptor image, relay->open_image(runtime));
  ASSIGN_OR_RETURN(const system::LoopDevice device, system::attach_loop_device(image));
  RETURN_IF_ERROR(
      system::run_external_program({"/sbin/mkfs.ext4", "-q", "-F", "-O", "^has_journal", "-E",
                                    "nodiscard,lazy_itable_init=0", device.path}));
  ASSIGN_OR_RETURN(const FileDescriptor mount,
                   system::make_detached_mount("ext4", {{"source", device.path}}));
  RETURN_IF_ERROR(relay->start_holder(mount));
  runtime.run_serialized([&] { relay->is_relaying_ = true; });
  return relay;
}

SyncRelay::SyncRelay(FuseAdapter& adapter) : adapter_(adapter), image_(kImageBytes, '\0') {}

SyncRelay::~SyncRelay() {
  holder_pipe_ = FileDescriptor();
  if (holder_pid_ > 0) {
    waitpid(holder_pid_, nullptr, 0);
  }
}

fuse_lowlevel_ops SyncRelay::make_operations() {
  fuse_lowlevel_ops operations{};
  operations.getattr = [](fuse_req_t handle, fuse_ino_t inode_id, fuse_file_info*) {
    struct stat attributes{};
    attributes.st_ino = inode_id;
    attributes.st_mode = S_IFREG | S_IRUSR | S_IWUSR;
    attributes.st_nlink = 1;
    attributes.st_size = kImageBytes;
    fuse_reply_attr(handle, &attributes, 0);
  };
  operations.read = [](fuse_req_t handle, fuse_ino_t, size_t size_bytes, off_t offset,
                       fuse_file_info*) {
    const size_t count = clamp_to_image(offset, size_bytes);
    fuse_reply_buf(handle, count == 0 ? nullptr : &get_relay(handle).image_[offset], count);
  };
  operations.write = [](fuse_req_t handle, fuse_ino_t, const char* data, size_t size_bytes,
                        off_t offset, fuse_file_info*) {
    const size_t count = clamp_to_image(offset, size_bytes);
    if (count != 0) {
      get_relay(handle).image_.replace(offset, count, data, count);
    }
    fuse_reply_write(handle, count);
  };
  operations.fsync = [](fuse_req_t handle, fuse_ino_t, int, fuse_file_info*) {
    SyncRelay& relay = get_relay(handle);
    if (relay.is_relaying_) {
      save_all_files(relay.adapter_, handle);
    } else {
      fuse_reply_err(handle, 0);
    }
  };
  return operations;
}

Result<FileDescriptor> SyncRelay::open_image(net::ThreadedRuntime& runtime) {
  ASSIGN_OR_RETURN(channel_, FuseChannel::create(
                                 std::bind_front(&net::ThreadedRuntime::run_serialized, &runtime),
                                 make_operations(), {.mount_options = "rw"}));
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

// Unmounting ext4 writes to the image. A killed daemon would wait forever for its own reply, so a
// child process holds the mount, and exits when the pipe closes.
Result<void> SyncRelay::start_holder(const FileDescriptor& mount) {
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
    dup2(read_end.get(), STDIN_FILENO);
    dup2(mount.get(), STDOUT_FILENO);
    close_range(STDERR_FILENO, UINT32_MAX, 0);
    char byte = 0;
    _exit(static_cast<int>(read(STDIN_FILENO, &byte, 1)));
  }
  return {};
}

}  // namespace epochfs::fuse
