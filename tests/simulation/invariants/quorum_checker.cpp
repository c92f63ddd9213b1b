#include "simulation/invariants/quorum_checker.h"

#include "proto/message.pb.h"
#include "simulation/violation.h"

namespace epochfs {

Result<void> QuorumChecker::check_send(const Transmission& transmission) {
  const proto::Message& reply = transmission.message;
  if (reply.has_relayed_credential()) {
    relayed_connection_ids_.insert(relay_request_connection_ids_[&transmission.sender]);
  }
  if (!reply.has_peer_reply() && reply.session_state().phase() != proto::SESSION_PHASE_ACTIVE) {
    return {};
  }
  const auto request = requests_.extract({transmission.connection_id, reply.request_id()});
  // The leader's reply was checked on its way to the follower that relays it.
  if (reply.peer_reply().hello().has_relayed_leader_id()) {
    relayed_connection_ids_.insert(transmission.connection_id);
  }
  if (request && !relayed_connection_ids_.contains(transmission.connection_id) &&
      request.mapped() == append_reply_counts_[&transmission.sender]) {
    return make_violation("no follower has answered the leader since the request arrived");
  }
  return {};
}

void QuorumChecker::observe_delivery(const Transmission& transmission) {
  if (transmission.message.has_relay_request()) {
    relay_request_connection_ids_[transmission.receiver] = transmission.connection_id;
  }
  const proto::Message& message = transmission.message;
  const proto::PeerRequest& peer_request = message.peer_request();
  if (message.raft().has_append_reply()) {
    ++append_reply_counts_[transmission.receiver];
  } else if (message.has_renew_session() || peer_request.has_validate() ||
             peer_request.has_apply() || peer_request.has_end_session()) {
    requests_.try_emplace({transmission.connection_id, message.request_id()},
                          append_reply_counts_[transmission.receiver]);
  }
}

}  // namespace epochfs
