#pragma once

#include <compare>
#include <cstdint>
#include <string_view>

#include "model/identifiers.h"
#include "proto/model.pb.h"

namespace epochfs {

// Positions within an object. Positions from kFirstEntryPosition on are hashes of entry names, and
// double as readdir offsets. Names with equal hashes share a key.
inline constexpr uint64_t kAccessPosition = 0;
inline constexpr uint64_t kStatusPosition = 1;
inline constexpr uint64_t kFirstEntryPosition = 16;

// The unit of leasing.
struct Key {
  InodeId inode_id = 0;
  uint64_t position = 0;

  friend constexpr auto operator<=>(const Key&, const Key&) = default;
};

// The half-open interval [begin, end).
struct KeyRange {
  Key begin;
  Key end;

  [[nodiscard]] constexpr bool is_empty() const { return end <= begin; }
  [[nodiscard]] constexpr bool contains(Key key) const { return begin <= key && key < end; }
  [[nodiscard]] constexpr bool contains(const KeyRange& other) const {
    return begin <= other.begin && other.end <= end;
  }
  [[nodiscard]] constexpr bool overlaps(const KeyRange& other) const {
    return begin < other.end && other.begin < end;
  }
  friend constexpr bool operator==(const KeyRange&, const KeyRange&) = default;
};

// Returns a value in [kFirstEntryPosition, 2^62 + kFirstEntryPosition). Part of the stored format.
[[nodiscard]] uint64_t get_entry_position(std::string_view name);

// The keys of `inode_id` from `position` on.
constexpr KeyRange make_object_range(InodeId inode_id, uint64_t position = kAccessPosition) {
  return {{inode_id, position}, {inode_id + 1, 0}};
}

constexpr KeyRange make_key_range(InodeId inode_id, uint64_t position) {
  return {{inode_id, position}, {inode_id, position + 1}};
}

// The access key and the status key.
constexpr KeyRange make_attribute_range(InodeId inode_id) {
  return {{inode_id, kAccessPosition}, {inode_id, kStatusPosition + 1}};
}

[[nodiscard]] KeyRange get_range(const proto::Lease& lease);
[[nodiscard]] proto::Lease make_lease(const KeyRange& range, proto::LeaseMode mode);

}  // namespace epochfs
