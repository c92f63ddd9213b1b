#pragma once

#include "base/result.h"
#include "proto/message.pb.h"

namespace epochfs::client {

// Describes a reply that lacks the body which its request expects.
[[nodiscard]] inline Error get_reply_error(const proto::Message& reply) {
  if (reply.has_failure()) {
    const int error_number = reply.failure().error_number();
    const bool is_reportable = error_number > 0 && error_number != EWOULDBLOCK;
    return {is_reportable ? static_cast<std::errc>(error_number) : std::errc::io_error,
            reply.failure().message()};
  }
  return {std::errc::io_error,
          fmt::format("unexpected reply with body field {}", static_cast<int>(reply.body_case()))};
}

}  // namespace epochfs::client
