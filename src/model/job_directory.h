#pragma once

#include <fmt/core.h>

#include <cstdint>
#include <string>
#include <string_view>

#include "model/identifiers.h"

namespace epochfs {

// This directory in the root holds unfinished clones and removed trees. It admits only root, is
// stored on the root shard, and appears in no listing.
inline constexpr std::string_view kJobDirectoryName = ".epochfs-jobs";
// The workers of jobs act as a root-capable client with this id, which no certificate has.
inline constexpr uint64_t kJobCredentialId = UINT64_MAX;

[[nodiscard]] constexpr bool is_job_directory(InodeId parent_id, std::string_view name) {
  return parent_id == kRootInodeId && name == kJobDirectoryName;
}

// Each name of a job in the job directory starts with this.
[[nodiscard]] inline std::string format_job_name(uint64_t job_id) {
  return fmt::format("{:016x}", job_id);
}

}  // namespace epochfs
