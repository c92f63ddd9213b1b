#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <string>
#include <vector>

#include "model/block_set.h"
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
  void append_entry_change(proto::EntryChange& change);
  void append_truncation(uint64_t offset);
  void append_punch(const BlockRun& run);
  void append_write(uint64_t offset, std::string data);

  proto::ObjectChange net_change_;  // Without entries, punches and writes.
  std::vector<BlockRun> punched_runs_;
  absl::btree_map<std::string, proto::EntryChange> entries_;
  absl::btree_map<uint64_t, std::string> writes_;  // By offset.
};

}  // namespace epochfs
