#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "model/identifiers.h"
#include "proto/grant_encoding.pb.h"

// Each committed change gives an object a version that it never had before. So an inode id and a
// version identify immutable access, status and entry records.
namespace epochfs {

struct KnownObject {
  InodeId inode_id = 0;
  // The version of which the client has all records. Both are 0 if it lacks some.
  SessionId session_id = 0;
  Sequence sequence = 0;

  bool operator==(const KnownObject&) const = default;
};

[[nodiscard]] inline KnownObject make_known_object(InodeId inode_id, const proto::Status& status) {
  return {inode_id, status.version().session_id(), status.version().sequence()};
}

[[nodiscard]] proto::KnownObjects encode_known_objects(std::span<const KnownObject> objects);
// Stops at the end of the shortest column.
[[nodiscard]] std::vector<KnownObject> decode_known_objects(const proto::KnownObjects& message);

}  // namespace epochfs
