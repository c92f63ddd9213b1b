#include "fuse/handlers/sync_relay.h"

#include <fcntl.h>
#include <unistd.h>

#include <chrono>
#include <tuple>
#include <utility>

#include "model/range_map.h"
#include "runtime/once_task.h"

namespace epochfs::fuse {
namespace {

// Bounds each wait for a call of the daemon on its own mount.
constexpr Duration kOwnCallTimeout = std::chrono::seconds(5);

}  // namespace

Result<std::unique_ptr<SyncRelay>> SyncRelay::start(net::ThreadedRuntime& runtime) {
  std::unique_ptr<SyncRelay> relay(new SyncRelay(runtime));
  ASSIGN_OR_RETURN(relay->device_, RelayDevice::create());
  return relay;
}

Result<void> SyncRelay::start_relaying(FuseAdapter& adapter,
                                       const FileDescriptor& connection_directory) {
  adapter_ = &adapter;
  RETURN_IF_ERROR(device_->start_relaying([this] { return save_changes(); }, connection_directory));
  run_own_call([&adapter] { return adapter.get_channel().defer_write_back(); });
  return {};
}

// A descriptor that is opened later also gets an error that no syncfs has reported yet.
void SyncRelay::clear_errors(const Task& on_done) {
  if (!std::exchange(has_failed_, false) || is_stopped_) {
    on_done();
    return;
  }
  const Task finish_once = make_once_task(on_done);
  runtime_.start_timer(kOwnCallTimeout, finish_once);
  jobs_.submit_job([this, finish_once] {
    const FuseChannel& channel = adapter_->get_channel();
    syncfs(channel.get_locator()
               .open_file(adapter_->get_coherence().get_root_id(), FUSE_ROOT_ID, O_RDONLY)
               .get());
    std::ignore = channel.defer_write_back();  // A failed save may have used the earlier one.
    runtime_.run_serialized(finish_once);
  });
}

void SyncRelay::stop_relaying(bool is_saved) {
  is_stopped_ = true;
  lifetime_.cancel_callbacks();
  if (is_saved) {
    device_->mark_saved();
  }
  finish_save(RelayDevice::SaveResult::kStopped);
}

RelayDevice::SaveResult SyncRelay::save_changes() {
  std::future<RelayDevice::SaveResult> pending_result;
  runtime_.run_serialized([&] {
    pending_result = pending_save_.emplace().get_future();
    start_save();
  });
  const RelayDevice::SaveResult result = pending_result.get();
  if (result == RelayDevice::SaveResult::kFailed &&
      !run_own_call([this] { return adapter_->get_channel().set_error(); })) {
    adapter_->get_channel().fail_deferred_write_back();
  }
  return result;
}

// An older kernel has started the write-back of the caller's mapped pages. Its periodic write of
// the device has no caller.
void SyncRelay::start_save() {
  if (is_stopped_) {
    finish_save(RelayDevice::SaveResult::kStopped);
    return;
  }
  const auto save_mutations = lifetime_.guard_callback([this](client::Operation& operation) {
    const Result<void> result = operation.save_mutations();
    if (result || result.error().code != client::kWouldBlock) {
      has_failed_ |= !result;
      finish_save(result ? RelayDevice::SaveResult::kSaved : RelayDevice::SaveResult::kFailed);
    }
  });
  const Task run_save = lifetime_.guard_callback(
      [this, save_mutations] { adapter_->get_client().run_operation(save_mutations); });
  PageCoherence& pages = adapter_->get_coherence().get_pages();
  if (adapter_->get_channel().may_sync_skip_pages()) {
    pages.run_after_write_back(kAllKeys, run_save, /*locked_id=*/0);
  } else {
    pages.run_after_started_write_backs(run_save);
  }
}

void SyncRelay::finish_save(RelayDevice::SaveResult result) {
  if (pending_save_) {
    std::exchange(pending_save_, std::nullopt)->set_value(result);
  }
}

// The close of a descriptor can complete a lazy unmount, which waits for the thread of the device.
bool SyncRelay::run_own_call(std::function<ErrorFile::Attempt()> call) {
  const auto has_succeeded = std::make_shared<std::promise<bool>>();
  std::future<bool> result = has_succeeded->get_future();
  jobs_.submit_job([has_succeeded, call = std::move(call)] {
    const ErrorFile::Attempt attempt = call();
    has_succeeded->set_value(attempt.has_succeeded);
  });
  return result.wait_for(kOwnCallTimeout) == std::future_status::ready && result.get();
}

}  // namespace epochfs::fuse
