#pragma once

#include <functional>
#include <future>
#include <memory>
#include <optional>
#include <string>

#include "base/file_descriptor.h"
#include "fuse/handlers/fuse_adapter.h"
#include "fuse/transport/relay_device.h"
#include "net/background_pool.h"
#include "net/threaded_runtime.h"

namespace epochfs::fuse {

// Makes sync(2) and syncfs(2) save on kernels that send no SYNCFS. Both calls end with a sync of
// the mount's block device, which is a RelayDevice.
class SyncRelay {
 public:
  // `runtime` must outlive the result. Must not be called from a task.
  [[nodiscard]] static Result<std::unique_ptr<SyncRelay>> start(net::ThreadedRuntime& runtime);

  [[nodiscard]] const std::string& get_device_path() const { return device_->get_path(); }
  // See RelayDevice::start_relaying. Must not be called from a task.
  [[nodiscard]] Result<void> start_relaying(FuseAdapter& adapter,
                                            const FileDescriptor& connection_directory);
  // Follows a recovery, so that no later descriptor gets the error of an earlier save. The
  // remaining methods must be called from a task.
  void clear_errors(const Task& on_done);
  // Must precede the destruction. All further syncs succeed if `is_saved`, and otherwise fail.
  void stop_relaying(bool is_saved);

 private:
  explicit SyncRelay(net::ThreadedRuntime& runtime) : runtime_(runtime) {}

  // Runs on the thread of the device.
  [[nodiscard]] RelayDevice::SaveResult save_changes();
  void start_save();
  void finish_save(RelayDevice::SaveResult result);
  // Returns false if `call` has failed or timed out.
  bool run_own_call(std::function<ErrorFile::Attempt()> call);

  net::ThreadedRuntime& runtime_;
  FuseAdapter* adapter_ = nullptr;
  std::optional<std::promise<RelayDevice::SaveResult>> pending_save_;
  bool is_stopped_ = false;
  bool has_failed_ = false;  // Since the last clear_errors.
  Lifetime lifetime_;
  net::BackgroundPool jobs_{"sync-relay"};
  std::unique_ptr<RelayDevice> device_;
};

}  // namespace epochfs::fuse
