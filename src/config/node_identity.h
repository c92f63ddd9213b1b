#pragma once

#include <cstdint>
#include <filesystem>
#include <string>

#include "base/result.h"

namespace epochfs::config {

// What a data directory belongs to.
struct NodeIdentity {
  std::string cluster_name;
  std::string node_name;
  std::string placement;  // Describes every setting that the stored data depends on.
};

// Creates `directory` if necessary, with mode 0700, and records `identity` in it on first use.
// Fails if it holds another identity. Returns the most disk space that was free or occupied by the
// node at any start, so the result does not shrink when other files fill the disk.
[[nodiscard]] Result<uint64_t> claim_data_directory(const std::filesystem::path& directory,
                                                    const NodeIdentity& identity);

}  // namespace epochfs::config
