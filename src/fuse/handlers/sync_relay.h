#pragma once

#include <unistd.h>

#include <atomic>
#include <memory>
#include <optional>
#include <string>

#include "base/file_descriptor.h"
#include "fuse/handlers/fuse_adapter.h"
#include "fuse/transport/fuse_channel.h"
#include "net/threaded_runtime.h"
#include "system/loop_device.h"

namespace epochfs::fuse {

// Observes sync(2) and syncfs(2) on kernels that send no SYNCFS. Needs root.
//
// Both calls end by writing back the page cache of the mount's block device. The relay provides
// that device: a loop device of one page, whose backing file is a second FUSE mount without a
// path. The reply to each WRITE waits for a save, and the page is dirtied again before that save
// starts. So a caller either writes the page, or waits for a write whose save has not started
// yet.
class SyncRelay {
 public:
  // `runtime` must outlive the result. Must not be called from a task.
  [[nodiscard]] static Result<std::unique_ptr<SyncRelay>> start(net::ThreadedRuntime& runtime);
  // Must follow stop_relaying and the replies to all saves. Must not be called from a task.
  ~SyncRelay();

  [[nodiscard]] const std::string& get_device_path() const { return device_.path; }
  // Must follow the mount of the device, which drops its pages. Must not be called from a task.
  [[nodiscard]] Result<void> start_relaying(FuseAdapter& adapter);
  // The kernel reports a failed write-back to the next syncfs, however late. Does not block.
  void clear_error() const;
  // Makes further writes fail at once. Must be called from a task.
  void stop_relaying() { is_stopped_ = true; }

 private:
  struct PendingWrite {
    fuse_req_t handle = nullptr;
    size_t size_bytes = 0;
  };

  SyncRelay() = default;

  [[nodiscard]] static fuse_lowlevel_ops make_operations();
  [[nodiscard]] Result<FileDescriptor> open_image(net::ThreadedRuntime& runtime);
  [[nodiscard]] Result<void> start_holder();
  [[nodiscard]] Result<void> dirty_page() const;
  void answer_write(const PendingWrite& write, const Result<void>& dirtying_result);

  const std::string image_ = std::string(getpagesize(), '\0');
  std::atomic<FuseAdapter*> adapter_ = nullptr;  // Set while relaying.
  std::optional<PendingWrite> pending_write_;    // Of the only worker.
  bool is_stopped_ = false;
  std::unique_ptr<FuseChannel> channel_;
  system::LoopDevice device_;
  FileDescriptor holder_pipe_;
  pid_t holder_pid_ = -1;
};

}  // namespace epochfs::fuse
