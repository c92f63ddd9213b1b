// The space that fallocate has reserved for a regular file. Its Status holds the reserved ranges
// and an amount that pays for storing all of them.
#pragma once

#include <cstdint>
#include <functional>

#include "base/result.h"
#include "model/file_allocation.h"

namespace epochfs {

// Bounds the size of a Status. A call that would exceed it fails with ENOSPC and has no effect.
inline constexpr int kMaxReservedRangeCount = 32768;
// Limit on the blocks of a ReadBlocksRequest with `omits_data`.
inline constexpr uint64_t kMaxLengthQueryBlockCount = 4096;

// Returns a lower bound on the stored length of a block of the file that is no listed hole.
using StoredLengthGetter = std::function<uint64_t(uint64_t block_index)>;

// Fails with ENOSPC if the amount or the number of ranges exceeds its limit.
[[nodiscard]] Result<void> check_reservation_limits(const proto::Status& status);

// Returns the length up to which the growth of a block consumes the reservation.
[[nodiscard]] uint64_t get_reserved_length(const proto::Status& status, uint64_t block_index);

// Returns a part of the amount that only `range` needs. The lengths of its blocks must be exact.
[[nodiscard]] uint64_t get_paid_bytes(const proto::Status& status, const ByteRange& range,
                                      const StoredLengthGetter& get_stored_length);

// Makes the reservation also cover `range`, and the rest of the file's blocks that it touches. The
// blocks `freed`, which lie in it, become holes.
void add_reserved_range(proto::Status& status, const ByteRange& range, const BlockRun& freed,
                        const StoredLengthGetter& get_stored_length);
// Releases the amount that only `range` needs. It ends at a block boundary or at kMaxFileBytes.
void remove_reserved_range(proto::Status& status, const ByteRange& range,
                           const StoredLengthGetter& get_stored_length);
// `size_bytes` does not exceed `status.reserved_bytes()`.
void consume_reserved_bytes(proto::Status& status, uint64_t size_bytes);

}  // namespace epochfs
