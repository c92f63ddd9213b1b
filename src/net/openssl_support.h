#pragma once

#include <openssl/err.h>

#include <memory>
#include <string_view>

#include "base/result.h"

namespace epochfs::net {

template <auto free_object>
struct OpenSslDeleter {
  void operator()(auto* object) const { free_object(object); }
};

template <typename Object, auto free_object>
using OpenSslPointer = std::unique_ptr<Object, OpenSslDeleter<free_object>>;

// Empties this thread's OpenSSL error queue, and returns its first entry after `context`.
[[nodiscard]] inline tl::unexpected<Error> make_openssl_error(std::errc code,
                                                              std::string_view context) {
  const char* reason = ERR_reason_error_string(ERR_get_error());
  ERR_clear_error();
  return make_error(code, "{}: {}", context, reason != nullptr ? reason : "unknown OpenSSL error");
}

}  // namespace epochfs::net
