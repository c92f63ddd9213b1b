#pragma once

#include <atomic>
#include <filesystem>
#include <functional>

#include "import/import_state.h"
#include "proto/cluster.pb.h"

namespace epochfs::tree_import {

struct ImportOptions {
  std::filesystem::path source_path;
  std::filesystem::path destination_path;  // From the root of the file system. Its parent exists.
  proto::ClusterMap cluster_map;
  std::filesystem::path credential_path;  // Must be able to act as root.
  // Each has a thread, and creates objects on its home shard. 0 selects a multiple of the shards.
  uint32_t session_count = 0;

  // Receives each entry that cannot be imported. The import goes on without it.
  ImportState::FailureHandler on_failure;
  // Called about once a second on the calling thread. Returns whether the import continues.
  std::function<bool(const ImportProgress&)> on_progress;
};

// Makes the destination directory a copy of the source directory, and returns once the servers
// have committed it. Keeps the entries that an earlier import has finished, and those that the
// source lacks. Fails with EINTR if `on_progress` stopped it.
[[nodiscard]] Result<ImportProgress> import_tree(const ImportOptions& options);

}  // namespace epochfs::tree_import
