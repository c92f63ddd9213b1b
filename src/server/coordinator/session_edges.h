#pragma once

#include <cstddef>
#include <cstdint>
#include <set>
#include <vector>

#include "model/identifiers.h"
#include "proto/coordinator_records.pb.h"
#include "proto/message.pb.h"
#include "runtime/revocation_set.h"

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
//
// An address may lead to another edge than the one that the client used. A credential therefore
// counts once, and an edge with an unexpected one counts as a lost disk, of which only a minority
// is tolerated. Any edge may replace one whose credential is revoked.
class EdgeQuorumCounter {
 public:
  EdgeQuorumCounter(const proto::SessionRecord& session, const RevocationSet& revocations);

  // `edge_index` is that of the session's address. Returns false if `credential_id` is unexpected
  // or has already answered.
  bool add_answer(size_t edge_index, uint64_t credential_id, bool is_complete);
  [[nodiscard]] bool has_quorum() const;

 private:
  std::vector<uint64_t> expected_ids_;  // By edge index. 0 admits any credential.
  std::set<uint64_t> answered_ids_;
  size_t expected_count_ = 0;
  size_t complete_count_ = 0;
};

}  // namespace epochfs::server
