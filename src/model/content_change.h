#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "model/block_set.h"
#include "model/file_allocation.h"
#include "model/identifiers.h"
#include "proto/model.pb.h"

namespace epochfs {

// The net effect of consecutive changes on the entries or the data of one object. Of the data it
// keeps only the ranges.
class ContentChange {
 public:
  // Assigns the final bytes of `range`, which is relative to the block, to `data`.
  using DataSource =
      absl::FunctionRef<void(uint64_t block_index, const ByteRange& range, std::string& data)>;

  struct WriteGrowth {
    uint64_t added_bytes = 0;  // By how much the end of the block's last range has moved.
    bool is_new_range = false;
  };

  // Returns the change of the number of recorded names: -1, 0 or 1.
  int record_entry_change(std::string_view name, InodeId previous_child_id, InodeId child_id,
                          proto::FileType child_type);
  void record_truncation(uint64_t size_bytes);
  void record_punch(const BlockRun& run);
  // `range` is relative to the block.
  WriteGrowth record_write(uint64_t block_index, ByteRange range);

  // A creation has no earlier data, so it gets no truncation and no punches.
  void encode_change(bool is_creation, DataSource read_data, proto::ObjectChange& message) const;

 private:
  struct EntryChange {
    InodeId expected_child_id = 0;
    InodeId child_id = 0;  // Another one.
    proto::FileType child_type = proto::FILE_TYPE_UNSPECIFIED;
  };

  absl::btree_map<std::string, EntryChange> entries_;  // By name.
  std::optional<uint64_t> truncation_offset_;
  std::vector<BlockRun> punched_runs_;
  // By block index. The ranges of a block ascend, and neither overlap nor adjoin. There is at least
  // one.
  absl::btree_map<uint64_t, absl::InlinedVector<ByteRange, 1>> written_ranges_;
};

}  // namespace epochfs
