#pragma once

#include <algorithm>
#include <cstdint>
#include <string_view>

#include "base/units.h"
#include "proto/model.pb.h"

namespace epochfs {

// A cached read of a hole lets a mapping store there without a request. On a full file system, a
// shard exceeds its allowance for such stores; see proto::OverdraftState.
inline constexpr uint64_t kStoreOverdraftBytes = 4 * kMiB;

// An amount of both resources. Clients and servers must agree on the costs below.
struct Space {
  uint64_t bytes = 0;
  uint64_t inodes = 0;

  [[nodiscard]] constexpr bool covers(const Space& other) const {
    return bytes >= other.bytes && inodes >= other.inodes;
  }
  constexpr Space& operator+=(const Space& other) {
    bytes += other.bytes;
    inodes += other.inodes;
    return *this;
  }
  friend constexpr Space operator+(Space left, const Space& right) { return left += right; }
  // Each component saturates at zero.
  friend constexpr Space operator-(const Space& left, const Space& right) {
    return {left.bytes - std::min(left.bytes, right.bytes),
            left.inodes - std::min(left.inodes, right.inodes)};
  }
  friend constexpr bool operator==(const Space&, const Space&) = default;
};

constexpr Space get_maximum(const Space& left, const Space& right) { return left + (right - left); }
constexpr Space get_minimum(const Space& left, const Space& right) { return left - (left - right); }

[[nodiscard]] Space decode_space(const proto::Space& message);
[[nodiscard]] proto::Space encode_space(const Space& space);

// The cost of an object without its entries and data. It does not depend on times, mode, owner or
// parents, so chmod and deletion need no space.
[[nodiscard]] Space get_object_cost(const proto::Access& access);

inline Space get_reservation_cost(const proto::Status& status) {
  return {status.reserved_bytes(), 0};
}

// The cost of a stored inode record: the object, its inline data and its reservation.
[[nodiscard]] Space get_record_cost(const proto::Object& record);

// Includes the parent pointer in the child.
constexpr Space get_entry_cost(std::string_view name) { return {48 + name.size(), 0}; }

// The cost of a block, inline or not, whose last stored byte is at `length_bytes` - 1.
constexpr Space get_block_cost(uint64_t length_bytes) {
  return {length_bytes == 0 ? 0 : 32 + length_bytes, 0};
}

}  // namespace epochfs
