#include "server/coordinator/session_edges.h"

#include <algorithm>

namespace epochfs::server {

EdgeQuorumCounter::EdgeQuorumCounter(const proto::SessionRecord& session,
                                     const RevocationSet& revocations) {
  for (const uint64_t credential_id : session.edge_credential_ids()) {
    expected_ids_.push_back(revocations.is_revoked(credential_id) ? 0 : credential_id);
  }
  expected_ids_.resize(session.edge_addresses_size());
  expected_disk_ids_.assign(session.edge_disk_ids().begin(), session.edge_disk_ids().end());
  expected_disk_ids_.resize(expected_ids_.size());
  // If two addresses led the client to one disk, it has not used one of the edges.
  std::set<uint64_t> disk_ids;
  for (size_t index = 0; index < expected_ids_.size(); ++index) {
    if (const uint64_t disk_id = expected_disk_ids_[index];
        disk_id != 0 && !disk_ids.insert(disk_id).second) {
      expected_ids_[index] = 0;
    }
  }
}

bool EdgeQuorumCounter::add_answer(size_t edge_index, const EdgeAnswer& answer) {
  // An edge before 0.3.0 has only its address.
  const uint64_t disk_id = answer.disk_id != 0 ? answer.disk_id : edge_index;
  const bool has_expected_credential = expected_ids_.at(edge_index) == 0 ||
                                       std::ranges::count(expected_ids_, answer.credential_id) != 0;
  const bool has_expected_disk = expected_ids_[edge_index] == 0 ||
                                 expected_disk_ids_[edge_index] == 0 ||
                                 std::ranges::count(expected_disk_ids_, answer.disk_id) != 0;
  has_retired_log_ |= answer.has_retired_log && (has_expected_credential || answer.was_attached);
  if (!answered_ids_.emplace(answer.credential_id, disk_id).second ||
      !((has_expected_credential && has_expected_disk) || answer.was_attached)) {
    return false;
  }
  ++expected_count_;
  if (expected_ids_[edge_index] != 0 && expected_disk_ids_[edge_index] == 0 &&
      !answer.was_attached) {
    ++unknown_disk_count_;
  } else {
    initial_sealed_sequences_.push_back(answer.initial_sealed_sequence);
  }
  max_end_sequence_ = std::max(max_end_sequence_, answer.end_sequence);
  log_count_ += answer.was_attached || answer.is_complete ? 1 : 0;
  complete_count_ += answer.is_complete && has_expected_credential ? 1 : 0;
  return true;
}

bool EdgeQuorumCounter::has_quorum() const {
  const size_t edge_count = expected_ids_.size();
  const auto refilling_count = static_cast<size_t>(std::ranges::count_if(
      initial_sealed_sequences_, [&](Sequence sequence) { return sequence > max_end_sequence_; }));
  const size_t expected_count =
      expected_count_ - (has_retired_log_ ? unknown_disk_count_ + refilling_count : 0);
  return answered_ids_.size() == edge_count ? 2 * expected_count >= edge_count
                                            : 2 * complete_count_ > edge_count;
}

}  // namespace epochfs::server
