#include "fuse/transport/cached_attributes.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cerrno>
#include <chrono>
#include <future>
#include <memory>
#include <thread>
#include <utility>

#include "fuse/transport/mount_locator.h"
#include "model/limits.h"

#include "base/thread_start.h"

namespace epochfs::fuse {
namespace {

constexpr Duration kPollInterval = std::chrono::microseconds(100);

KernelAttributes decode_status(const struct statx& status, const KernelAttributes& expected) {
  return {S_ISREG(status.stx_mode) ? status.stx_size : 0, status.stx_mode & kModeMask,
          status.stx_uid, status.stx_gid, std::min(status.stx_nlink, expected.min_link_count)};
}

}  // namespace

std::optional<KernelAttributes> refresh_cached_attributes(FileDescriptor descriptor,
                                                          const KernelAttributes& expected,
                                                          std::shared_future<void>& pending_call) {
  const auto file = std::make_shared<FileDescriptor>(std::move(descriptor));
  const struct statx initial = read_status(file->get(), AT_STATX_DONT_SYNC);
  if (initial.stx_mask == 0) {
    return std::nullopt;
  }
  if (decode_status(initial, expected) == expected) {
    return expected;
  }
  // After it has stored another size or modification time, the kernel drops the pages of the file.
  // That waits for each pending READ, which in turn waits for this function.
  const auto is_revoked = std::make_shared<std::atomic<bool>>(false);
  const auto call = std::make_shared<std::packaged_task<void()>>([file, is_revoked] {
    // The kernel stores all attributes for any mask. With STATX_SIZE, Linux 7.3 can also wait for
    // an extending write, whose WRITE waits for this function.
    struct statx status{};
    *is_revoked = statx(file->get(), "", AT_EMPTY_PATH | AT_STATX_FORCE_SYNC,
                        STATX_BASIC_STATS & ~STATX_SIZE, &status) != 0 &&
                  errno == EIO;
  });
  const std::shared_future<void> result = call->get_future();
  start_required_thread([call](const auto&) { (*call)(); }).detach();
  while (true) {
    const bool has_returned = result.wait_for(kPollInterval) == std::future_status::ready;
    pending_call = has_returned ? std::shared_future<void>() : result;
    const struct statx current = read_status(file->get(), AT_STATX_DONT_SYNC);
    if (current.stx_mask == 0 || *is_revoked) {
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
