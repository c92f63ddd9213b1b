#include "model/name.h"

#include <fmt/format.h>

#include "model/limits.h"

namespace epochfs {

Result<void> validate_name(std::string_view name) {
  if (name.size() > kMaxNameBytes) {
    return make_error(std::errc::filename_too_long, "name has {} bytes, the limit is {}",
                      name.size(), kMaxNameBytes);
  }
  if (name.empty() || name == "." || name == ".." || name.find('/') != std::string_view::npos ||
      name.find('\0') != std::string_view::npos) {
    return make_error(std::errc::invalid_argument, "name={:?} is not a valid entry name", name);
  }
  return {};
}

}  // namespace epochfs
