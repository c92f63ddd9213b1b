#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>

#include "admin/admin_connection.h"

namespace epochfs::admin {

struct ExportSummary {
  uint64_t change_count = 0;
  uint64_t complete_file_count = 0;
  uint64_t partial_file_count = 0;
  // If set, a repeated export may get more paths and data.
  std::optional<Error> read_error;
};

// Writes `changes` into `output_directory`, which must be empty, as docs/operations.md describes.
// It creates only directories and regular files, with access for their owner alone.
[[nodiscard]] Result<ExportSummary> export_changes(AdminConnection& connection,
                                                   const proto::ChangeSet& changes,
                                                   const std::filesystem::path& output_directory);

}  // namespace epochfs::admin
