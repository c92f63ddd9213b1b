#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <memory>

#include "base/result.h"
#include "base/units.h"
#include "runtime/runtime.h"
#include "storage/append_log.h"

namespace epochfs::storage {

struct FileAppendLogOptions {
  // A segment ends with the first sync beyond this size. Trimming frees whole segments.
  uint64_t segment_bytes = 16 * kMiB;
  // See StorageDirectoryOptions::is_sync_inline.
  bool is_sync_inline = false;
  std::function<void()> on_disk_full;  // See StorageDirectoryOptions.
  std::function<void()> on_damage;     // Runs before read_record reports a checksum mismatch.
};

// Creates an empty log in `directory`, an absolute path that does not exist.
[[nodiscard]] Result<void> create_file_append_log(const std::filesystem::path& directory);

// Verifies the whole log, and drops the unsynced records that a crash has torn. Fails with
// kDamageErrorCode if synced data is damaged or missing. Calls no method of `runtime`,
// which must outlive the result.
[[nodiscard]] Result<std::unique_ptr<AppendLog>> open_file_append_log(
    Runtime& runtime, const std::filesystem::path& directory, FileAppendLogOptions options);

}  // namespace epochfs::storage
