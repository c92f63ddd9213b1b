#pragma once

#include <compare>
#include <cstddef>
#include <cstdint>
#include <optional>

#include "model/identifiers.h"
#include "model/range_map.h"
#include "proto/lock.pb.h"

namespace epochfs {

// The end of a lock that extends to any end of file.
inline constexpr uint64_t kMaxLockOffset = uint64_t{1} << 63U;
// Limits on one LockRequest.
inline constexpr int kMaxRetainedLockRangeCount = 16384;
inline constexpr int kMaxLockClaimCount = 8192;  // 1,024 before release 0.4.1.
inline constexpr int kMaxPreviousSessionCount = 64;
// From this format version on, every leader records what a reclaim of locks relies on.
inline constexpr uint32_t kLockReclaimFormatVersion = 4;

struct LockTarget {
  InodeId inode_id = 0;
  proto::LockFamily family = proto::LOCK_FAMILY_FCNTL;

  friend constexpr auto operator<=>(const LockTarget&, const LockTarget&) = default;
};

// The bytes in [begin_offset, end_offset), in one mode.
struct LockRange {
  uint64_t begin_offset = 0;
  uint64_t end_offset = kMaxLockOffset;
  proto::LockMode mode = proto::LOCK_MODE_NONE;

  [[nodiscard]] constexpr bool overlaps(const LockRange& other) const {
    return begin_offset < other.end_offset && other.begin_offset < end_offset;
  }
  [[nodiscard]] constexpr bool conflicts_with(const LockRange& other) const {
    return overlaps(other) && mode != proto::LOCK_MODE_NONE &&
           other.mode != proto::LOCK_MODE_NONE &&
           (mode == proto::LOCK_MODE_EXCLUSIVE || other.mode == proto::LOCK_MODE_EXCLUSIVE);
  }
  friend constexpr auto operator<=>(const LockRange&, const LockRange&) = default;
};

[[nodiscard]] proto::LockTarget encode_lock_target(const LockTarget& target);
[[nodiscard]] LockTarget decode_lock_target(const proto::LockTarget& target);
[[nodiscard]] proto::LockRange encode_lock_range(const LockRange& range);
[[nodiscard]] LockRange decode_lock_range(const proto::LockRange& range);

// The mode of each byte of a file, initially NONE.
class LockRanges {
 public:
  using Encoded = google::protobuf::RepeatedPtrField<proto::LockRange>;

  // Each raises the mode of the bytes to at least that of the range.
  void add_range(const LockRange& range);
  void add_ranges(const Encoded& ranges);
  // Lowers the mode of each byte to at most its mode in `limits`.
  void limit_to_ranges(const LockRanges& limits);
  // Lowers the mode of each byte until it is compatible with `other`. Returns whether any changed.
  bool remove_conflicts(const LockRanges& other);

  [[nodiscard]] bool covers_range(const LockRange& range) const;
  [[nodiscard]] bool covers_ranges(const Encoded& ranges) const;
  // Returns the first maximal run of one mode that conflicts with `range`.
  [[nodiscard]] std::optional<LockRange> find_conflict(const LockRange& range) const;
  [[nodiscard]] Encoded encode_ranges() const;
  [[nodiscard]] size_t get_boundary_count() const { return modes_.get_boundary_count(); }
  [[nodiscard]] bool is_empty() const { return modes_.is_empty(); }

 private:
  RangeMap<proto::LockMode> modes_;  // The position of a key is an offset.
};

}  // namespace epochfs
