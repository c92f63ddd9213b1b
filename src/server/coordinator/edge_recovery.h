#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "base/lifetime.h"
#include "runtime/timer.h"
#include "server/coordinator/batch_committer.h"
#include "server/coordinator/edge_link.h"
#include "server/coordinator/recall_tracker.h"
#include "server/coordinator/recovered_epochs.h"
#include "server/coordinator/session_context.h"
#include "server/coordinator/session_edges.h"

namespace epochfs::server {

// A session in phase RECOVERING. Fences it at its edges and commits the longest valid run of their
// epochs. It needs all edges, or a majority whose logs are complete, and waits for them for ever.
// While it waits, it answers the session's recalls with RevokeRequest. No revocation reaches a
// shard between the validation of a part and its application.
//
// A client that still runs has every epoch. It replaces the edges if they are unreachable, and the
// recovery waits a bounded time for the epochs that it has and they lack.
class EdgeRecovery {
 public:
  // Receives the rejection of the first uncommitted epoch, if that may have been saved.
  using FinishHandler = std::function<void(const Result<void>&)>;

  // `on_finished` runs once the watermark is final, and may destroy this object.
  EdgeRecovery(SessionContext& session, Outbox& outbox, RecallTracker& recalls,
               FinishHandler on_finished);

  void handle_recall(const RecallTracker::RecallId& recall_id);
  // Returns SessionState.needs_epochs.
  [[nodiscard]] bool handle_renewal(const proto::RenewSessionRequest& request);
  // See CloseSessionRequest.epochs. May destroy this object.
  void add_client_epochs(const google::protobuf::RepeatedPtrField<proto::EdgeEpoch>& epochs);
  // Whether it waits for a stopped shard, or lacks a quorum although each edge has either answered
  // or is unreachable.
  [[nodiscard]] bool is_blocked() const;

 private:
  struct Edge {
    std::unique_ptr<EdgeLink> link;
    std::optional<EdgeAnswer> answer;  // The latest. The edge has fenced the session.
    bool is_exhausted = false;         // It has no epoch after the watermark.
    Sequence writer_sequence = 0;      // See EdgeRecoverReply.
    TimePoint reply_time;
  };

  [[nodiscard]] std::unique_ptr<EdgeLink> make_link(size_t edge_index) const;
  void request_epochs();
  void send_request(size_t edge_index);
  // Resolves each address again that has led to a duplicate or unexpected edge. Also asks each
  // incomplete edge again, because the client may have attached to it since.
  void repeat_inconclusive_requests();
  void handle_reply(size_t edge_index, Sequence after_sequence, proto::EdgeRecoverReply reply);
  [[nodiscard]] bool has_quorum(bool must_be_exhausted) const;
  [[nodiscard]] bool is_credential_revoked() const;
  // Whether the client may still send an epoch after the watermark.
  [[nodiscard]] bool is_client_expected() const;
  [[nodiscard]] bool is_majority_answering() const;
  void wait_for_client();
  void start_unreachable_timer();
  void continue_recovery();
  void commit_next_run();
  void handle_run_result(const Result<void>& result);
  void continue_after_commit();
  void finish_recovery(const Result<void>& result);
  void revoke_all_recalled_leases();
  void revoke_recalled_leases(const RecallTracker::RecallId& recall_id);

  SessionContext& session_;
  Outbox& outbox_;
  RecallTracker& recalls_;
  FinishHandler on_finished_;
  BatchCommitter committer_;
  std::vector<Edge> edges_;
  RecoveredEpochs epochs_;
  bool is_awaiting_commit_ = false;
  bool are_edges_unreachable_ = false;
  bool has_lacked_epochs_ = false;  // The edges were unreachable, or exhausted before the client.
  std::optional<Sequence> client_sequence_;  // RenewSessionRequest.last_returned_sequence.
  TimePoint renewal_time_;
  Sequence supplied_sequence_ = 0;  // The client has sent the epochs up to here.
  std::optional<TimePoint>
      wait_start_time_;  // Of wait_for_client, since the latest commit or network partition.
  Timer client_timer_{session_.leader.get_runtime()};
  Timer unreachable_timer_;
  Timer reconnect_timer_{session_.leader.get_runtime()};
  std::map<RecallTracker::RecallId, std::unique_ptr<PeerCall>> revoke_calls_;
  Lifetime lifetime_;
};

}  // namespace epochfs::server
