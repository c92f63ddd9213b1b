#pragma once

#include <fmt/core.h>

#include <string>
#include <system_error>
#include <tl/expected.hpp>
#include <utility>

namespace epochfs {

// An expected failure. `code` is the errno value that a system call reports for it.
struct Error {
  std::errc code = std::errc::io_error;
  std::string message;
};

template <typename T>
using Result = tl::expected<T, Error>;

template <typename... Arguments>
[[nodiscard]] tl::unexpected<Error> make_error(std::errc code,
                                               fmt::format_string<Arguments...> format,
                                               Arguments&&... arguments) {
  return tl::unexpected(Error{code, fmt::format(format, std::forward<Arguments>(arguments)...)});
}

// Returns the current errno value as an error whose message starts with `context`.
[[nodiscard]] tl::unexpected<Error> make_system_error(std::string_view context);

}  // namespace epochfs

#define EPOCHFS_CONCATENATE_TOKENS(left, right) left##right
#define EPOCHFS_CONCATENATE(left, right) EPOCHFS_CONCATENATE_TOKENS(left, right)

// Returns the error of `expression`, a Result, from the enclosing function.
#define RETURN_IF_ERROR(expression)                             \
  do {                                                          \
    if (auto checked_result = (expression); !checked_result) {  \
      return tl::unexpected(std::move(checked_result.error())); \
    }                                                           \
  } while (false)

// NOLINTBEGIN(bugprone-macro-parentheses): `target` may be a declaration.
#define EPOCHFS_ASSIGN_OR_RETURN(result, target, expression) \
  auto result = (expression);                                \
  if (!result) {                                             \
    return tl::unexpected(std::move(result.error()));        \
  }                                                          \
  target = std::move(*result)
// NOLINTEND(bugprone-macro-parentheses)

// Assigns the value of `expression`, a Result, to `target`, or returns its error.
#define ASSIGN_OR_RETURN(target, expression) \
  EPOCHFS_ASSIGN_OR_RETURN(EPOCHFS_CONCATENATE(result_at_line_, __LINE__), target, expression)
