#pragma once

#include <cerrno>
#include <functional>
#include <optional>
#include <utility>

#include "admin/admin_connection.h"

namespace epochfs::admin {

// Runs the reads of a command that continues after a failed read. Records the first error that does
// not prove that the object was deleted or changed, which is any error except ESTALE.
class CommittedStateReader {
 public:
  explicit CommittedStateReader(AdminConnection& connection) : connection_(connection) {}

  Result<void> run_read(std::function<Result<void>(client::Operation&)> attempt) {
    Result<void> result = connection_.run_operation(std::move(attempt));
    if (!result && result.error().code != static_cast<std::errc>(ESTALE) && !transient_error_) {
      transient_error_ = result.error();
    }
    return result;
  }

  [[nodiscard]] const std::optional<Error>& get_transient_error() const { return transient_error_; }

 private:
  AdminConnection& connection_;
  std::optional<Error> transient_error_;
};

}  // namespace epochfs::admin
