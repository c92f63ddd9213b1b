#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <string>
#include <vector>

#include "model/content_change.h"
#include "proto/model.pb.h"

namespace epochfs {

// The net effect of consecutive changes to one object.
class ObjectLog {
 public:
  // `first_change` must still be appended.
  explicit ObjectLog(const proto::ObjectChange& first_change);

  // Takes the content of `change`.
  void append_change(proto::ObjectChange& change);
  [[nodiscard]] proto::ObjectChange take_net_change();

 private:
  void read_data(uint64_t block_index, const ByteRange& range, std::string& data);

  proto::ObjectChange net_change_;  // Without `content_`.
  ContentChange content_;
  absl::btree_map<uint64_t, std::vector<proto::DataWrite>> writes_;  // By block, oldest first.
  std::string block_;  // The result of the writes that read_data last took from `writes_`.
};

}  // namespace epochfs
