#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "proto/storage.pb.h"

// The serialization of a WriteBatch in the log. It is the wire format of Protocol Buffers without
// that library's limit of 2 GiB, so no proposal can fail to reach the followers.
namespace epochfs::raft {

[[nodiscard]] std::string encode_write_batch(const proto::WriteBatch& batch);
// Returns std::nullopt if `bytes` is malformed.
[[nodiscard]] std::optional<proto::WriteBatch> decode_write_batch(std::string_view bytes);

}  // namespace epochfs::raft
