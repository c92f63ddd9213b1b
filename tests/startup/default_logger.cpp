// Part of each test program. Debian's libspdlog creates its default logger at the first message,
// behind a guard that ThreadSanitizer cannot see. So the logger must exist before any thread.

#include <spdlog/spdlog.h>

namespace {

[[gnu::constructor]] void create_default_logger() { spdlog::default_logger_raw(); }

}  // namespace
