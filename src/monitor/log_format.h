#pragma once

#include <spdlog/formatter.h>

#include <cstdint>
#include <memory>

namespace epochfs::monitor {

// A log message states its values as `key=value`, and quotes those that may hold any bytes, such as
// file names, with `{:?}`. In both formats a record is one line, whatever its message holds.
enum class LogFormat : uint8_t {
  kText,  // Time, level and message.
  kJson,  // An object with `time`, `level`, `message`, and the message's values in `fields`.
};

[[nodiscard]] std::unique_ptr<spdlog::formatter> make_log_formatter(LogFormat format);

}  // namespace epochfs::monitor
