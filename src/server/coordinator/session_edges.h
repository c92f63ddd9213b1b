#pragma once

#include <cstddef>
#include <cstdint>
#include <set>
#include <utility>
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

// What a reply says about its sender.
struct EdgeAnswer {
  EdgeAnswer(uint64_t sender_credential_id, const proto::EdgeRecoverReply& reply)
      : credential_id(sender_credential_id),
        disk_id(reply.disk_id()),
        was_attached(reply.was_attached()),
        is_complete(reply.is_complete()),
        has_retired_log(reply.has_retired_log()),
        initial_sealed_sequence(reply.initial_sealed_sequence()),
        end_sequence(reply.end_sequence()) {}

  uint64_t credential_id;
  uint64_t disk_id;
  bool was_attached;
  bool is_complete;
  bool has_retired_log;
  Sequence initial_sealed_sequence;
  Sequence end_sequence;
};

// Counts answers of edges. A saved epoch reached a majority, so all edges together have it, and so
// has one edge of any majority whose logs are complete.
//
// An address may lead to another edge than the one that the client used. A disk therefore counts
// once. An edge with an unexpected credential or disk id and without the client's log counts as a
// lost disk, and those must be no majority. Any edge may replace one whose credential is revoked.
// A client before 0.4.1 reports no disk ids, so each disk without its log counts as lost if an
// edge has a retired log. So does a disk whose log any client had not finished refilling, unless
// another log has the epochs that it lacks.
class EdgeQuorumCounter {
 public:
  EdgeQuorumCounter(const proto::SessionRecord& session, const RevocationSet& revocations);

  // `edge_index` is that of the session's address. Returns false if the edge is unexpected or has
  // already answered.
  bool add_answer(size_t edge_index, const EdgeAnswer& answer);
  [[nodiscard]] bool has_quorum() const;
  // Without one, all copies of a saved epoch may have been on disks that were emptied.
  [[nodiscard]] bool has_majority_of_logs() const { return 2 * log_count_ > expected_ids_.size(); }

 private:
  std::vector<uint64_t> expected_ids_;                    // By edge index. 0 admits any credential.
  std::vector<uint64_t> expected_disk_ids_;               // The same.
  std::set<std::pair<uint64_t, uint64_t>> answered_ids_;  // Of the credential and the disk.
  size_t expected_count_ = 0;
  size_t complete_count_ = 0;
  size_t log_count_ = 0;
  size_t unknown_disk_count_ = 0;                   // Among `expected_count_`.
  std::vector<Sequence> initial_sealed_sequences_;  // Of the others among `expected_count_`.
  Sequence max_end_sequence_ = 0;
  bool has_retired_log_ = false;
};

}  // namespace epochfs::server
