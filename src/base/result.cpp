#include "base/result.h"

#include <cerrno>

namespace epochfs {

tl::unexpected<Error> make_system_error(std::string_view context) {
  const int error_number = errno;
  return make_error(static_cast<std::errc>(error_number), "{}: {}", context,
                    std::generic_category().message(error_number));
}

}  // namespace epochfs
