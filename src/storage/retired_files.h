#pragma once

// Undoes the retirement of a log or a store whose read errors have ended. No duration proves that
// an error is permanent, and the same error may have hit a majority of the nodes.
//
// `link_path` is a symbolic link that exists while the retirement may be undone. It leads to a
// retired log, or to the unreadable file of a retired store.
//
// An edge can have several retired logs. The link to its earliest one is `first_link_path`, and the
// later links append "-1", "-2" and so on to that name. A log is awaited unless it has a wrong
// checksum. The logs before an awaited one stay retired, because their outdated records of a
// session would pass for all epochs of that session.

#include <filesystem>
#include <vector>

#include "base/result.h"

namespace epochfs::storage {

// Precedes the retirement, which makes `target_path` exist.
[[nodiscard]] Result<void> link_retired_files(const std::filesystem::path& link_path,
                                              const std::filesystem::path& target_path);

// The same for an edge's log, after remove_corrupt_logs.
[[nodiscard]] Result<void> append_log_link(const std::filesystem::path& first_link_path,
                                           const std::filesystem::path& target_path);
// Returns the links from the earliest log to the latest one.
[[nodiscard]] Result<std::vector<std::filesystem::path>> list_log_links(
    const std::filesystem::path& first_link_path);
// Returns true after an error too.
[[nodiscard]] bool has_target(const std::filesystem::path& link_path);

// Empties `directory`, except for the earliest log and all up to the last awaited one.
[[nodiscard]] Result<void> remove_corrupt_logs(const std::filesystem::path& first_link_path,
                                               const std::filesystem::path& directory);

// These read from the disk, and return false without a link or after a read error.
[[nodiscard]] bool can_restore_retired_log(const std::filesystem::path& first_link_path);
[[nodiscard]] bool is_retired_store_readable(const std::filesystem::path& link_path);

// Replaces the log at `log_path` with the last awaited one, as long as that is intact. With
// `keeps_records`, the records of the replaced log follow the retired ones, and a crash can make
// them occur twice.
[[nodiscard]] Result<void> restore_retired_logs(const std::filesystem::path& first_link_path,
                                                const std::filesystem::path& log_path,
                                                bool keeps_records);
// Replaces the store at `store_path` with the retired one, if that is readable.
[[nodiscard]] Result<void> restore_retired_store(const std::filesystem::path& link_path,
                                                 const std::filesystem::path& store_path);

}  // namespace epochfs::storage
