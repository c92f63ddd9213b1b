#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <string>
#include <string_view>

#include "model/identifiers.h"
#include "model/space.h"
#include "proto/model.pb.h"

namespace epochfs {

// Serializes a proto::ChangeSet object by object, so that the whole message never exists in memory.
class ChangeSetWriter {
 public:
  ChangeSetWriter(Sequence first_sequence, Sequence last_sequence, uint64_t expected_bytes);

  // The objects must ascend by inode id.
  void append_object(const proto::ObjectChange& change);
  void append_serialized_object(std::string_view change);
  [[nodiscard]] std::string take_result(const absl::btree_map<ShardId, Space>& charges) &&;

 private:
  void append_object_header(size_t size_bytes);

  std::string output_;
};

}  // namespace epochfs
