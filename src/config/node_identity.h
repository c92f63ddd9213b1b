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
// Fails if it holds another identity. Returns the disk space that was free at first use, which
// unlike the current free space does not shrink as the node stores data.
[[nodiscard]] Result<uint64_t> claim_data_directory(const std::filesystem::path& directory,
                                                    const NodeIdentity& identity);

}  // namespace epochfs::config
