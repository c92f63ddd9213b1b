#include "fuse/transport/cached_attributes.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <chrono>
#include <cstring>
#include <filesystem>
#include <future>
#include <memory>
#include <thread>
#include <vector>

#include "base/file_descriptor.h"
#include "model/limits.h"
#include "system/thread_files.h"

namespace epochfs::fuse {
namespace {

constexpr Duration kPollInterval = std::chrono::microseconds(100);
// What stat reports for an id that the user namespace of the daemon does not map.
constexpr uint32_t kOverflowId = 65534;

// With AT_STATX_DONT_SYNC this sends no request. All fields are 0 after an error.
struct statx read_status(int descriptor, const char* path, int flags) {
  struct statx status{};
  statx(descriptor, path, flags | AT_EMPTY_PATH, STATX_BASIC_STATS, &status);
  return status;
}

FileDescriptor open_by_handle(const std::string& mount_path, uint64_t node_id) {
  // The layout of fuse_encode_fh: the halves of the node id, and the generation.
  constexpr int kHandleType = 0x81;
  const std::array<uint32_t, 3> words{static_cast<uint32_t>(node_id >> 32),
                                      static_cast<uint32_t>(node_id), 0};
  alignas(file_handle) std::array<char, sizeof(file_handle) + sizeof(words)> buffer{};
  auto* handle = new (buffer.data()) file_handle{sizeof(words), kHandleType};
  std::memcpy(buffer.data() + sizeof(file_handle), words.data(), sizeof(words));
  const FileDescriptor root(open(mount_path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  return FileDescriptor(open_by_handle_at(root.get(), handle, O_PATH | O_CLOEXEC));
}

FileDescriptor open_through_thread(const std::string& mount_path, InodeId inode_id,
                                   pid_t thread_id) {
  std::vector<std::filesystem::path> paths{mount_path, system::get_thread_path(thread_id, "cwd")};
  std::error_code error;
  for (std::filesystem::directory_iterator link(system::get_thread_path(thread_id, "fd"), error);
       link != end(link); link.increment(error)) {
    paths.push_back(link->path());
  }
  const struct statx root = read_status(AT_FDCWD, mount_path.c_str(), AT_STATX_DONT_SYNC);
  for (const std::filesystem::path& path : paths) {
    FileDescriptor file(open(path.c_str(), O_PATH | O_CLOEXEC));
    const struct statx status = read_status(file.get(), "", AT_STATX_DONT_SYNC);
    if (status.stx_ino == inode_id && status.stx_dev_major == root.stx_dev_major &&
        status.stx_dev_minor == root.stx_dev_minor) {
      return file;
    }
  }
  return {};
}

KernelAttributes decode_status(const struct statx& status, const KernelAttributes& expected) {
  return {S_ISREG(status.stx_mode) ? status.stx_size : 0, status.stx_mode & kModeMask,
          status.stx_uid == kOverflowId ? expected.user_id : status.stx_uid,
          status.stx_gid == kOverflowId ? expected.group_id : status.stx_gid};
}

}  // namespace

std::optional<KernelAttributes> refresh_cached_attributes(const std::string& mount_path,
                                                          InodeId inode_id, uint64_t node_id,
                                                          pid_t thread_id,
                                                          const KernelAttributes& expected,
                                                          std::shared_future<void>& pending_call) {
  auto file = std::make_shared<FileDescriptor>();
  if (geteuid() == 0) {
    *file = open_by_handle(mount_path, node_id);
  }
  for (const pid_t holder_id : {thread_id, getpid()}) {
    if (!file->is_valid()) {
      *file = open_through_thread(mount_path, inode_id, holder_id);
    }
  }
  const struct statx initial = read_status(file->get(), "", AT_STATX_DONT_SYNC);
  if (initial.stx_mask == 0) {
    return std::nullopt;
  }
  if (decode_status(initial, expected) == expected) {
    return expected;
  }
  // After it has stored another size or modification time, the kernel drops the pages of the file.
  // That waits for each pending READ, which in turn waits for this function.
  std::packaged_task<void()> call([file] { read_status(file->get(), "", AT_STATX_FORCE_SYNC); });
  const std::shared_future<void> result = call.get_future();
  std::thread(std::move(call)).detach();
  while (true) {
    const bool has_returned = result.wait_for(kPollInterval) == std::future_status::ready;
    pending_call = has_returned ? std::shared_future<void>() : result;
    const struct statx current = read_status(file->get(), "", AT_STATX_DONT_SYNC);
    if (current.stx_mask == 0) {
      return std::nullopt;
    }
    if (has_returned || current.stx_size != initial.stx_size ||
        current.stx_mtime.tv_sec != initial.stx_mtime.tv_sec ||
        current.stx_mtime.tv_nsec != initial.stx_mtime.tv_nsec) {
      return decode_status(current, expected);
    }
  }
}

}  // namespace epochfs::fuse
