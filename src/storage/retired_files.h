#pragma once

// Undoes the retirement of a log or a store whose read errors have ended. No duration proves that
// an error is permanent, and the same error may have hit a majority of the nodes.
//
// `link_path` is a symbolic link that exists while the retirement may be undone. It leads to a
// retired log, or to the unreadable file of a retired store.

#include <filesystem>

#include "base/result.h"

namespace epochfs::storage {

// Precedes the retirement, which makes `target_path` exist.
[[nodiscard]] Result<void> link_retired_files(const std::filesystem::path& link_path,
                                              const std::filesystem::path& target_path);

// Empties `directory`, except for the target of the link.
[[nodiscard]] Result<void> remove_unlinked_logs(const std::filesystem::path& link_path,
                                                const std::filesystem::path& directory);

// These read from the disk, and return false without a link or after a read error.
[[nodiscard]] bool is_retired_log_intact(const std::filesystem::path& link_path);
[[nodiscard]] bool is_retired_log_corrupt(const std::filesystem::path& link_path);
[[nodiscard]] bool is_retired_store_readable(const std::filesystem::path& link_path);

// Replaces the log at `log_path` with the retired one, if that is intact. With `keeps_records`, the
// records of the replaced log follow the retired ones, and a crash can make them occur twice.
[[nodiscard]] Result<void> restore_retired_log(const std::filesystem::path& link_path,
                                               const std::filesystem::path& log_path,
                                               bool keeps_records);
// Replaces the store at `store_path` with the retired one, if that is readable.
[[nodiscard]] Result<void> restore_retired_store(const std::filesystem::path& link_path,
                                                 const std::filesystem::path& store_path);

}  // namespace epochfs::storage
