#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/result.h"
#include "model/identifiers.h"

// An undo record holds the value that an inode, entry, block header or garbage record had in a
// snapshot. Its value is empty if the key was absent. A snapshot reads the undo record with the
// lowest number from its own on, and otherwise the live record.
namespace epochfs::server {

using SnapshotNumber = uint64_t;

// Older servers would misread the block headers that share values.
inline constexpr uint32_t kSnapshotFormatVersion = 4;

[[nodiscard]] std::string encode_undo_key(SnapshotNumber number, std::string_view key = {});
[[nodiscard]] std::string_view get_original_key(std::string_view undo_key);

// `key` is an original key in these.
[[nodiscard]] bool is_versioned_key(std::string_view key);
[[nodiscard]] InodeId decode_owner_id(std::string_view key);
[[nodiscard]] bool is_inode_key(std::string_view key);
// The bytes that the record has cost while it was live, without the reservation of fallocate.
[[nodiscard]] Result<uint64_t> get_retained_bytes(std::string_view key, std::string_view value);

}  // namespace epochfs::server
