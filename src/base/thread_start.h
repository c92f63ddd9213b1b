#pragma once

#include <functional>
#include <optional>
#include <thread>

namespace epochfs {

using ThreadFunction = std::function<void(const std::stop_token&)>;

// Returns std::nullopt if the process is at a limit on threads.
[[nodiscard]] std::optional<std::jthread> try_start_thread(const ThreadFunction& function);

// For a thread without which the caller cannot continue. At a limit on threads, it waits for up to
// a minute, and then ends the process with an error message.
[[nodiscard]] std::jthread start_required_thread(const ThreadFunction& function);

}  // namespace epochfs
