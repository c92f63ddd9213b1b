#include "server/coordinator/session_edges.h"

#include <algorithm>

namespace epochfs::server {

EdgeQuorumCounter::EdgeQuorumCounter(const proto::SessionRecord& session,
                                     const RevocationSet& revocations) {
  for (const uint64_t credential_id : session.edge_credential_ids()) {
    expected_ids_.push_back(revocations.is_revoked(credential_id) ? 0 : credential_id);
  }
  expected_ids_.resize(session.edge_addresses_size());
}

bool EdgeQuorumCounter::add_answer(size_t edge_index, uint64_t credential_id, bool is_complete) {
  if (!answered_ids_.insert(credential_id).second ||
      (expected_ids_.at(edge_index) != 0 &&
       std::ranges::count(expected_ids_, credential_id) == 0)) {
    return false;
  }
  ++expected_count_;
  complete_count_ += is_complete ? 1 : 0;
  return true;
}

bool EdgeQuorumCounter::has_quorum() const {
  const size_t edge_count = expected_ids_.size();
  return 2 * (answered_ids_.size() == edge_count ? expected_count_ : complete_count_) > edge_count;
}

}  // namespace epochfs::server
