#pragma once

#include <absl/functional/function_ref.h>
#include <unistd.h>

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <thread>

#include "base/file_descriptor.h"
#include "base/result.h"
#include "system/loop_device.h"

namespace epochfs::fuse {

// A block device of which each sync waits for a callback. Needs root.
//
// It is a loop device of two pages, whose backing file is a FUSE mount without a path. One page is
// always dirty or being written. Its WRITE first dirties the other page, and then runs the
// callback. So a sync either writes a page, or waits for a write whose callback has not started.
//
// A sync can hold the lock of a page while it waits for the write of that page. The other page has
// no write in progress, so dirtying it never waits for a WRITE.
//
// A child process holds the device. If this process ends without mark_saved, the child fails all
// writes until the file system on the device is unmounted.
class RelayDevice {
 public:
  enum class SaveResult : uint8_t {
    kSaved,
    kFailed,
    kStopped,  // The destructor follows. The write succeeds only if mark_saved has preceded.
  };

  [[nodiscard]] static Result<std::unique_ptr<RelayDevice>> create();
  // The callback must no longer block.
  ~RelayDevice();

  [[nodiscard]] const std::string& get_path() const { return device_.path; }
  // Must follow the mount of the device, which drops its pages. `save_changes` runs on another
  // thread. `connection_directory` is the directory of that mount in fusectl.
  [[nodiscard]] Result<void> start_relaying(std::function<SaveResult()> save_changes,
                                            const FileDescriptor& connection_directory);
  // Lets all further writes succeed without the callback.
  void mark_saved() { is_relaying_ = false; }

 private:
  struct Unmapper {
    void operator()(char* address) const;
    size_t size_bytes;
  };
  using Mapping = std::unique_ptr<char, Unmapper>;

  RelayDevice() = default;

  [[nodiscard]] static Result<Mapping> map_shared_memory(size_t size_bytes, int protection,
                                                         int descriptor);
  [[nodiscard]] Result<void> attach_device();
  [[nodiscard]] Result<void> start_holder(const FileDescriptor& connection_directory);
  [[noreturn]] void hold_device(int pipe_descriptor, int directory_descriptor);
  // The remaining methods are async-signal-safe. This one returns false if `stop_descriptor` is
  // readable or the connection has ended.
  [[nodiscard]] bool read_request(int stop_descriptor, int timeout_ms);
  // Returns false if it has left the request to the holder.
  bool answer_request(absl::FunctionRef<SaveResult()> save_changes);
  [[nodiscard]] bool dirty_page(size_t page_index) const;

  const size_t page_bytes_ = getpagesize();
  const std::string image_ = std::string(2 * page_bytes_, '\0');
  // The unanswered request. The holder shares this memory, and answers it if this process dies.
  Mapping request_;
  Mapping resident_pages_;  // A READ of an evicted page would lock it, and queue behind a WRITE.
  std::function<SaveResult()> save_changes_;
  std::atomic<bool> is_relaying_ = false;
  FileDescriptor connection_;
  FileDescriptor stop_event_;
  std::jthread server_thread_;
  system::LoopDevice device_;
  FileDescriptor holder_pipe_;
  pid_t holder_id_ = -1;
};

}  // namespace epochfs::fuse
