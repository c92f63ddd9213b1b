#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "client/awaited_server.h"
#include "model/identifiers.h"
#include "proto/session.pb.h"

namespace epochfs::client {

enum class WaitReason : uint8_t { kSession, kLease, kFileData, kSpace, kLock, kSave, kOther };

// The leases on the deepest object of a path that was found without taking a lease.
struct PathHolders {
  size_t resolved_name_count = 0;
  std::vector<proto::LeaseHolder> holders;
};

// The first symlink of a path.
struct PathSymlink {
  size_t name_index = 0;
  std::string target;
};

// What a client and the cluster are doing. Paths are relative to the root, and hold any bytes. A
// prefix that is not cached appears as "<inode N>".
struct Inspection {
  Result<proto::ClusterStatusReply> cluster;
  std::vector<AwaitedServer> awaited_servers;
  uint64_t unsaved_object_count = 0;
  std::vector<std::string> unsaved_paths;  // Of the first few.
  std::map<WaitReason, uint64_t> wait_counts;
  std::map<InodeId, std::string> blocked_paths;  // For the first blockers in `cluster`.
  std::optional<PathHolders> path_holders;       // Absent if a shard on the path does not answer.
  std::optional<PathSymlink> symlink;            // Absent unless the cache or a shard has it.
  bool is_path_cached = false;  // The cache has each entry of the path, and its last object.
};

}  // namespace epochfs::client
