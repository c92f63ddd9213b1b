#pragma once

#include <sys/types.h>

#include <memory>
#include <string>

#include "base/file_descriptor.h"
#include "fuse/handlers/fuse_adapter.h"
#include "fuse/transport/fuse_channel.h"
#include "net/threaded_runtime.h"

namespace epochfs::fuse {

// Observes sync(2) on kernels that send no SYNCFS. It cannot observe syncfs(2). Needs root.
//
// sync flushes the device of every ext4 file system, even a clean one. The relay keeps an empty one
// on a loop device whose backing file is a second FUSE mount, so the flush arrives as an FSYNC.
// Neither mount is attached to a path.
class SyncRelay {
 public:
  // The references must outlive the result. Must not be called from a task.
  [[nodiscard]] static Result<std::unique_ptr<SyncRelay>> start(net::ThreadedRuntime& runtime,
                                                                FuseAdapter& adapter);
  // Must follow stop_relaying and the replies to all saves. Must not be called from a task.
  ~SyncRelay();

  // Makes further flushes succeed at once. Must be called from a task.
  void stop_relaying() { is_relaying_ = false; }

 private:
  explicit SyncRelay(FuseAdapter& adapter);

  [[nodiscard]] static fuse_lowlevel_ops make_operations();
  [[nodiscard]] Result<FileDescriptor> open_image(net::ThreadedRuntime& runtime);
  [[nodiscard]] Result<void> start_holder(const FileDescriptor& mount);

  FuseAdapter& adapter_;
  std::string image_;
  bool is_relaying_ = false;
  std::unique_ptr<FuseChannel> channel_;
  FileDescriptor holder_pipe_;
  pid_t holder_pid_ = -1;
};

}  // namespace epochfs::fuse
