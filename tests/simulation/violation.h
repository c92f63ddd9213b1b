#pragma once

#include <utility>

#include "base/result.h"

namespace epochfs {

// The error of a check that found a broken promise.
template <typename... Arguments>
[[nodiscard]] tl::unexpected<Error> make_violation(fmt::format_string<Arguments...> format,
                                                   Arguments&&... arguments) {
  return make_error(std::errc::state_not_recoverable, format,
                    std::forward<Arguments>(arguments)...);
}

}  // namespace epochfs
