#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "model/identifiers.h"
#include "proto/peer.pb.h"
#include "server/leases/lease_table_options.h"
#include "server/shard_context.h"
#include "server/slice_limits.h"
#include "server/space_ledger.h"

namespace epochfs::server {

class SnapshotService;

// A validation that proceeds in slices. Its result holds if, from its start on, none of the
// session's leases on the shard is released.
class PartValidation {
 public:
  virtual ~PartValidation() = default;

  // Checks `record_limit` further objects, entries and writes. Returns the result after the last.
  [[nodiscard]] virtual std::optional<proto::ValidateReply> validate_slice(
      uint64_t record_limit) = 0;
};

// The objects of one shard and the leases on them. On the root shard it creates the root directory.
// proto/peer.proto and proto/shard.proto specify the requests.
class Participant {
 public:
  virtual ~Participant() = default;

  // Handles every ShardRequest, and passes space requests to the ledger. A repeated request
  // replaces the responder of the waiting one.
  virtual void handle_relayed_request(const proto::RelayedRequest& request,
                                      PeerResponder responder) = 0;

  virtual void handle_search_check(const proto::SearchCheckRequest& request,
                                   PeerResponder responder) = 0;
  [[nodiscard]] virtual proto::AncestorReply list_ancestors(
      const proto::AncestorRequest& request) const = 0;

  // Checks the form of `change_set`, which belongs to this shard, and its versions, leases, charge
  // and tree invariants. Changes no object. The arguments must outlive the result.
  [[nodiscard]] virtual std::unique_ptr<PartValidation> start_validation(
      SessionId session_id, const proto::ChangeSet& change_set, const proto::Credential& credential,
      bool is_recovery) = 0;
  // Applies the next slice of a validated part, and returns whether the part is finished, now or
  // earlier. It may move the applied content out of `part`. The progress is stored, so a later term
  // continues with either form of the part. Until then the caller must hold back the session's
  // other requests, as ParticipantQueue does.
  [[nodiscard]] virtual bool apply_slice(SessionId session_id, proto::ChangeSet& part,
                                         const SliceLimits& limits) = 0;

  // See ShardBlockStore.
  [[nodiscard]] virtual bool merge_packed_block(InodeId inode_id, uint64_t block_index,
                                                const proto::PackReference& reference,
                                                std::string content) = 0;

  virtual void revoke_leases(const proto::RevokeRequest& request) = 0;
  // Frees the session's leases, waiters and grant.
  virtual void end_session(SessionId session_id) = 0;
  // Frees the records with which another session could reclaim the locks of an ended one.
  virtual void end_lock_retention(SessionId session_id) = 0;

  [[nodiscard]] virtual SnapshotService& get_snapshots() = 0;
  [[nodiscard]] virtual std::vector<proto::Blocker> list_blockers() const = 0;
  [[nodiscard]] virtual proto::PathReport report_path(const proto::PathQuery& query) const = 0;
};

// `context` and `ledger` must outlive the result.
[[nodiscard]] std::unique_ptr<Participant> make_participant(ShardContext& context,
                                                            SpaceLedger& ledger,
                                                            const LeaseTableOptions& lease_options);

}  // namespace epochfs::server
