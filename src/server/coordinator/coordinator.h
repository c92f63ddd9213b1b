#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "proto/coordinator_records.pb.h"
#include "server/coordinator/coordinated_session.h"
#include "server/coordinator/delta_service.h"
#include "server/coordinator/edge_discarder.h"
#include "server/coordinator/evicted_epoch_query.h"
#include "server/coordinator/flow_control.h"
#include "server/coordinator/revocation_list.h"
#include "server/coordinator/status_query.h"
#include "server/leader_context.h"
#include "server/participant.h"
#include "server/requester.h"

namespace epochfs::server {

// The sessions whose home is this shard. proto/session.proto specifies the requests.
class Coordinator {
 public:
  // Resumes the stored sessions. Each active one gets a full lease period.
  Coordinator(LeaderContext& context, Participant& participant,
              const FlowControlOptions& flow_control_options);

  // Every request is answered eventually, unless its connection is closed.
  void handle_message(proto::Message message, const proto::Credential& credential,
                      const Requester& requester);
  [[nodiscard]] proto::NotifyReply handle_notification(
      const proto::ShardNotification& notification);
  // Omits ended sessions, unless their evicted epochs are kept.
  [[nodiscard]] std::vector<proto::SessionSummary> list_sessions() const;
  // Sets `session_count` and `edges`.
  void add_session_counts(proto::ShardReport& report) const;
  // Whether a committed part that belongs into the snapshot may be unapplied.
  [[nodiscard]] bool has_parts_of_snapshot(uint64_t snapshot_number) const;
  // Must follow each change of the cluster map.
  void handle_map_change();
  [[nodiscard]] RevocationList& get_revocations() { return revocations_; }

 private:
  Result<void> dispatch_message(proto::Message message, const proto::Credential& credential,
                                const Requester& requester);
  Result<void> open_session(const proto::OpenSessionRequest& request,
                            const proto::Credential& credential, const Requester& requester);
  Result<void> send_outcome(SessionId session_id, const proto::Credential& credential,
                            const Requester& requester);
  Result<void> handle_eviction_request(const proto::EvictionRequest& request,
                                       const proto::Credential& credential,
                                       const Requester& requester);
  void start_status_query(proto::ClusterStatusRequest request, const proto::Credential& credential,
                          const Requester& requester);
  [[nodiscard]] bool is_revoked(const proto::SessionRecord& record) const;
  void notify_revoked_sessions();
  CoordinatedSession& add_session(proto::SessionRecord record);
  void replace_session_with_outcome(SessionId session_id);
  // Lets the next listing of each edge discard the session's log. Returns nothing unless the
  // session has an outcome whose discard was not final.
  std::optional<proto::SessionState> finalize_discard(SessionId session_id);
  void erase_old_outcomes();

  LeaderContext& context_;
  Participant& participant_;
  proto::CoordinatorRecord record_;
  bool has_opened_session_ = false;  // In this term.
  RevocationList revocations_;
  EdgeDiscarder edge_discarder_;
  EdgeRouter edge_router_{context_, revocations_.get_set()};
  FlowControl flow_control_;
  DeltaService deltas_;
  std::map<SessionId, CoordinatedSession> sessions_;
  std::map<uint64_t, StatusQuery> status_queries_;
  std::map<uint64_t, EvictedEpochQuery> epoch_queries_;
  uint64_t last_query_id_ = 0;
};

}  // namespace epochfs::server
