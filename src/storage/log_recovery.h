#pragma once

#include <deque>
#include <filesystem>

#include "storage/log_format.h"

namespace epochfs::storage {

struct VerifiedLog {
  std::deque<Segment> segments;  // Ascending, adjacent and not empty.
  Position end_position = 0;     // The end of the last intact frame.
};

// Reads every segment in `directory` and changes nothing. Fails with kDamageErrorCode if synced
// data is damaged or missing.
[[nodiscard]] Result<VerifiedLog> verify_log(const std::filesystem::path& directory);

}  // namespace epochfs::storage
