#include "simulation/invariants/peer_checker.h"

#include "proto/message.pb.h"
#include "simulation/violation.h"

namespace epochfs {

Result<void> PeerChecker::check_send(const Transmission& transmission) {
  const proto::Message& message = transmission.message;
  const proto::PeerRequest& request = message.peer_request();
  if (message.has_raft()) {
    raft_terms_[&transmission.sender] = message.raft().term();
  } else if (request.has_apply()) {
    unanswered_parts_[transmission.connection_id][message.request_id()] =
        request.apply().session_id();
  } else if (request.has_end_session()) {
    for (const auto& [request_id, session_id] : unanswered_parts_[transmission.connection_id]) {
      if (session_id == request.end_session().session_id()) {
        return make_violation("P2: the session's part with request_id={} is not applied",
                              request_id);
      }
    }
  } else if (message.has_peer_reply()) {
    const bool is_refusal = message.peer_reply().hello().later_term() != 0;
    if (const auto hello = unanswered_hellos_.extract(transmission.connection_id);
        hello && !is_refusal) {
      return check_admission(transmission.sender, hello.mapped());
    }
  }
  return {};
}

void PeerChecker::observe_delivery(const Transmission& transmission) {
  const proto::Message& message = transmission.message;
  if (message.peer_request().has_hello()) {
    unanswered_hellos_[transmission.connection_id] = message.peer_request().hello();
  } else if (message.has_peer_reply()) {
    unanswered_parts_[transmission.connection_id].erase(message.request_id());
  }
}

Result<void> PeerChecker::check_admission(const SimulatedProcess& leader,
                                          const proto::PeerHello& hello) {
  auto& latest =
      admissions_[{&leader, leader.get_start_count(), raft_terms_[&leader], hello.shard_id()}];
  const std::pair admitted(hello.term(), hello.connection_number());
  if (admitted <= latest) {
    return make_violation("the leader admits {{{}}} after term={} connection_number={}",
                          hello.ShortDebugString(), latest.first, latest.second);
  }
  latest = admitted;
  return {};
}

}  // namespace epochfs
