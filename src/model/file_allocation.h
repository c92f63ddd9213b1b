#pragma once

#include <cstdint>
#include <optional>

#include "model/block_set.h"
#include "proto/model.pb.h"

// The holes of a regular file. They are in its Status, so every holder of its lease knows them.
// Above kMaxHoleCount the shortest holes are unlisted: they count as data.
namespace epochfs {

// The file offsets from `begin` up to, but excluding, `end`.
struct ByteRange {
  uint64_t begin = 0;
  uint64_t end = 0;
};

// Sets the size. Blocks that it adds are holes.
void set_file_size(proto::Status& status, uint64_t size_bytes);
// Extends the file to cover `range`, which is not empty, and unlists its blocks as holes.
void mark_written(proto::Status& status, const ByteRange& range);

// Returns the blocks of the file all of whose bytes are in `range`. The result may be empty.
[[nodiscard]] BlockRun get_covered_blocks(const proto::Status& status, const ByteRange& range);
// Lists the covered blocks as holes.
void mark_punched(proto::Status& status, const ByteRange& range);

// Returns the size without the holes, plus the reservation.
[[nodiscard]] uint64_t get_allocated_bytes(const proto::Status& status);
// The results of lseek with SEEK_DATA and SEEK_HOLE. Absent where that fails with ENXIO.
[[nodiscard]] std::optional<uint64_t> find_data_offset(const proto::Status& status,
                                                       uint64_t offset);
[[nodiscard]] std::optional<uint64_t> find_hole_offset(const proto::Status& status,
                                                       uint64_t offset);

}  // namespace epochfs
