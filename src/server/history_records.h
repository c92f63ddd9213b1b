#pragma once

#include "proto/cluster.pb.h"
#include "server/message_record.h"

namespace epochfs::server {

// Whether the state of the shard follows from `position`. See ShardHistory.
[[nodiscard]] inline bool contains_history_position(storage::RecordStore& records,
                                                    const proto::HistoryPosition& position) {
  const auto current = load_message_record<proto::HistoryPosition>(
      records, encode_record_key(RecordPrefix::kHistory));
  if (current && position.term() == current->term()) {
    return position.term_id() == current->term_id();
  }
  const auto end = load_message_record<proto::HistoryPosition>(
      records, encode_record_key(RecordPrefix::kHistory, {position.term()}));
  return end && end->term_id() == position.term_id() && position.index() <= end->index();
}

}  // namespace epochfs::server
