#pragma once

// Tells an unreadable sector of a node's file from a read error that ends, and from an outage of
// the whole disk.

#include <filesystem>
#include <string>

#include "base/result.h"

namespace epochfs {

using FileReader = Result<std::string> (&)(const std::filesystem::path&);

// Fails with errc::bad_message if `read_file` keeps failing with EIO for two seconds, while it can
// read a new file in the same directory from the disk.
[[nodiscard]] Result<std::string> read_with_retries(const std::filesystem::path& path,
                                                    FileReader read_file);

// For a file whose checksum the caller verifies. One with an unreadable sector reads as empty.
[[nodiscard]] Result<std::string> read_checksummed_file(const std::filesystem::path& path);

}  // namespace epochfs
