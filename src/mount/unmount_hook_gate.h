#pragma once

#include <functional>
#include <utility>
#include <vector>

#include "mount/unmount_hook.h"
#include "runtime/runtime.h"

namespace epochfs::mount {

// Delays requests until a new UnmountHook has replaced one that has ended, so that no unmount
// between the two misses a change. Not thread-safe.
//
// The FLUSH of a killed hook waits, because an unmount waits for that FLUSH. The FLUSH of a
// `remount,ro` cannot, because that call would close each new hook too. The next change waits
// instead.
class UnmountHookGate {
 public:
  // `request_restart` must lead to a call of resume_requests or stop_deferring.
  explicit UnmountHookGate(Task request_restart) : request_restart_(std::move(request_restart)) {}

  // Runs `serve_flush` now or later. Its argument must run after the reply.
  void handle_flush(const std::function<void(Task on_replied)>& serve_flush);
  // Returns true if it runs `task` later.
  [[nodiscard]] bool defer_change(Task task);
  [[nodiscard]] bool has_deferred_requests() const { return !tasks_.empty(); }

  void start_deferring_changes() { must_defer_changes_ = !is_stopped_; }
  // Must precede the destruction of the hook.
  void forget_hook() { hook_ = nullptr; }
  // Follows an attempt to start a hook. `hook` is null if there is none.
  void resume_requests(const UnmountHook* hook);
  void stop_deferring();

 private:
  void defer_task(Task task);

  const Task request_restart_;
  const UnmountHook* hook_ = nullptr;  // Null once its FLUSH has arrived.
  bool must_defer_changes_ = false;
  bool is_stopped_ = false;
  std::vector<Task> tasks_;
};

}  // namespace epochfs::mount
