#pragma once

#include <memory>
#include <utility>

#include "runtime/runtime.h"

namespace epochfs {

// Returns a task whose copies together run `task` once, as for an event and its timeout.
[[nodiscard]] inline Task make_once_task(Task task) {
  return [pending = std::make_shared<Task>(std::move(task))] { std::exchange(*pending, [] {})(); };
}

}  // namespace epochfs
