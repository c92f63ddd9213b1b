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
  // What the memory of the caller shows about a write whose flags are not in its registers.
  struct Submissions {
    std::optional<bool> is_append;     // See is_submitted_append.
    bool has_no_append_entry = false;  // See has_no_append_entry.
  };

  Result<bool> detect_unknown_append(FuseRequest& request, client::Operation& operation);

  bool has_append_flag_;  // Of the descriptor.
  // In any attempt, the offset was not provably other than the kernel's size.
  bool may_be_kernel_size_ = false;
  bool is_at_recent_size_ = false;            // In any attempt, it matched one of those sizes.
  std::shared_ptr<Submissions> submissions_;  // Null until they are requested.
};

// Fails a WRITE that does not append if it continues at OpenFile::wrong_offset. It would overwrite
// the record of another client.
Result<void> refuse_wrong_offset(FuseRequest& request, client::Operation& operation,
                                 uint64_t file_handle);

}  // namespace epochfs::fuse
