#pragma once

#include <cstddef>
#include <cstdint>

#include "model/identifiers.h"
#include "proto/coordinator_records.pb.h"
#include "proto/message.pb.h"

namespace epochfs::server {

inline proto::Message make_edge_recover_request(SessionId session_id, uint64_t credential_id,
                                                Sequence after_sequence) {
  proto::Message message;
  proto::EdgeRecoverRequest& request = *message.mutable_edge_recover_request();
  request.set_session_id(session_id);
  request.set_credential_id(credential_id);
  request.set_after_sequence(after_sequence);
  return message;
}

// Counts answers of edges. A saved epoch reached a majority, so all edges together have it, and so
// has one edge of any majority whose logs are complete.
struct EdgeQuorumCounter {
  size_t edge_count = 0;
  size_t answer_count = 0;
  size_t complete_count = 0;

  void add_answer(bool is_complete) {
    ++answer_count;
    complete_count += is_complete ? 1 : 0;
  }
  [[nodiscard]] bool has_quorum() const {
    return answer_count == edge_count || 2 * complete_count > edge_count;
  }
};

}  // namespace epochfs::server
