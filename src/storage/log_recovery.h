#pragma once

#include <deque>
#include <filesystem>

#include "base/unreadable_file.h"
#include "storage/file.h"
#include "storage/log_format.h"

namespace epochfs::storage {

struct VerifiedLog {
  std::deque<Segment> segments;  // Ascending, adjacent and not empty.
  Position end_position = 0;     // The end of the last intact frame.
};

// Reads every segment in `directory` and changes nothing. Fails with kDamageErrorCode if synced
// data is damaged or missing, or if a segment is unreadable.
[[nodiscard]] Result<VerifiedLog> verify_log(const std::filesystem::path& directory,
                                             FileReader read_segment = read_file_with_retries);

// Appends the records of the closed log in `directory` to that in `output_directory`, as new
// segments.
[[nodiscard]] Result<void> append_log_records(const std::filesystem::path& directory,
                                              const std::filesystem::path& output_directory);

// Creates a log in `output_directory`, an absolute path that does not exist, with the records that
// follow the last damage of the log in `directory`.
[[nodiscard]] Result<void> copy_intact_log_suffix(const std::filesystem::path& directory,
                                                  const std::filesystem::path& output_directory);

}  // namespace epochfs::storage
