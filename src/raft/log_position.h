#pragma once

#include <compare>
#include <cstdint>

#include "proto/raft.pb.h"

namespace epochfs::raft {

// Of the records in a replica's log and store.
inline constexpr uint32_t kRaftFormatVersion = 1;

// Identifies a log entry. Of two logs, the one with the greater last position is more up to date.
struct LogPosition {
  uint64_t term = 0;
  uint64_t index = 0;

  friend auto operator<=>(const LogPosition&, const LogPosition&) = default;
};

[[nodiscard]] inline LogPosition decode_log_position(const proto::RaftPosition& position) {
  return {.term = position.term(), .index = position.index()};
}

[[nodiscard]] inline proto::RaftPosition encode_log_position(LogPosition position) {
  proto::RaftPosition encoded;
  encoded.set_term(position.term);
  encoded.set_index(position.index);
  return encoded;
}

}  // namespace epochfs::raft
