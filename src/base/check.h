#pragma once

#include <fmt/core.h>

#include <string_view>

namespace epochfs {

[[noreturn]] void abort_on_failed_check(const char* file, int line, const char* condition,
                                        std::string_view message = {});

}  // namespace epochfs

// Aborts on a broken invariant, in release builds too. Never use it on input. Optional further
// arguments are a format string and its values.
#define CHECK(condition, ...)                                 \
  (__builtin_expect(static_cast<bool>(condition), 1)          \
       ? void()                                               \
       : ::epochfs::abort_on_failed_check(__FILE__, __LINE__, \
                                          #condition __VA_OPT__(, fmt::format(__VA_ARGS__))))
