#pragma once

#include <filesystem>
#include <span>
#include <string>

#include "base/result.h"
#include "proto/cluster.pb.h"

namespace epochfs::net {

struct NodeCredentialFile {
  std::string name;
  proto::Role role = proto::ROLE_UNSPECIFIED;  // A client may act as root.
  std::filesystem::path path;
};

// Issues those of `files` that do not exist, and creates their directories. Creates the authority
// only if no file exists, because the credentials of two authorities reject each other.
[[nodiscard]] Result<void> issue_missing_credentials(
    const std::filesystem::path& authority_directory, std::span<const NodeCredentialFile> files);

}  // namespace epochfs::net
