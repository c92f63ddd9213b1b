#include "mount/unmount_hook_gate.h"

namespace epochfs::mount {

// The start of a hook waits for the FLUSH of a failed acct(2), which arrives while `hook_` is null.
void UnmountHookGate::handle_flush(const std::function<void(Task on_replied)>& serve_flush) {
  const UnmountHook* const hook = std::exchange(hook_, nullptr);
  if (hook == nullptr) {
    serve_flush(nullptr);
  } else if (hook->has_exited()) {
    defer_task([serve_flush] { serve_flush(nullptr); });
  } else {
    serve_flush([this] { start_deferring_changes(); });
  }
}

bool UnmountHookGate::defer_change(Task task) {
  if (must_defer_changes_) {
    defer_task(std::move(task));
  }
  return must_defer_changes_;
}

void UnmountHookGate::resume_requests(const UnmountHook* hook) {
  hook_ = hook;
  must_defer_changes_ = false;
  for (const Task& task : std::exchange(tasks_, {})) {
    task();
  }
}

void UnmountHookGate::stop_deferring() {
  is_stopped_ = true;
  resume_requests(nullptr);
}

void UnmountHookGate::defer_task(Task task) {
  tasks_.push_back(std::move(task));
  request_restart_();
}

}  // namespace epochfs::mount
