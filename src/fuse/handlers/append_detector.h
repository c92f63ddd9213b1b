#pragma once

#include <memory>
#include <optional>

#include "client/operation.h"
#include "fuse/handlers/request_runner.h"

namespace epochfs::fuse {

// Decides whether one WRITE appends. Its offset is then the kernel's size, which may be outdated.
class AppendDetector {
 public:
  explicit AppendDetector(bool has_append_flag) : has_append_flag_(has_append_flag) {}

  // Part of each attempt of `request`. Fails with ESTALE if the answer matters and is unknown.
  Result<bool> detect_append(FuseRequest& request, client::Operation& operation);

 private:
  Result<bool> detect_asynchronous_append(FuseRequest& request, client::Operation& operation);

  bool has_append_flag_;                                      // Of the descriptor.
  std::optional<bool> is_at_recent_size_;                     // When the WRITE arrived.
  std::shared_ptr<std::optional<bool>> is_submitted_append_;  // Null until it is requested.
};

// Fails a WRITE that does not append if it continues at OpenFile::wrong_offset. It would overwrite
// the record of another client.
Result<void> refuse_wrong_offset(FuseRequest& request, client::Operation& operation,
                                 uint64_t file_handle);

}  // namespace epochfs::fuse
