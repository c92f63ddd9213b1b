#pragma once

#include <filesystem>

#include "base/result.h"
#include "scenario/load_client.h"

namespace epochfs::scenario {

// A generated C project in a mount, built with `make` and `cc`.
class RealBuild {
 public:
  // `directory` is relative to `mount_point`.
  RealBuild(std::filesystem::path mount_point, std::filesystem::path directory)
      : mount_point_(std::move(mount_point)), directory_(std::move(directory)) {}

  Result<void> create_project() const;
  // Edits a header that all sources include, rebuilds, and checks the program's result.
  Result<void> rebuild_project();
  // Fails unless `client` reads the same program as the mount.
  Result<void> verify_program(LoadClient& client) const;

 private:
  std::filesystem::path mount_point_;
  std::filesystem::path directory_;
  uint64_t build_count_ = 0;
};

}  // namespace epochfs::scenario
