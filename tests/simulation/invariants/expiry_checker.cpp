#include "simulation/invariants/expiry_checker.h"

#include "simulation/violation.h"

namespace epochfs {
namespace {

// Returns the session that `message` declares to be no longer active, or 0.
SessionId get_inactive_session_id(const proto::Message& message) {
  const proto::SessionPhase phase = message.session_state().phase();
  if (phase == proto::SESSION_PHASE_RECOVERING || phase == proto::SESSION_PHASE_ENDED) {
    return message.session_state().session_id();
  }
  return message.has_edge_recover_request() ? message.edge_recover_request().session_id()
                                            : message.peer_request().end_session().session_id();
}

}  // namespace

Result<void> ExpiryChecker::check_send(const Transmission& transmission) {
  const SessionId session_id = get_inactive_session_id(transmission.message);
  if (session_id == 0 || closed_session_ids_.contains(session_id)) {
    return {};
  }
  for (const TestClient& client : cluster_.get_clients()) {
    if (!client.is_running()) {
      continue;
    }
    if (const auto status = client.get_status();
        status.session_id == session_id && status.is_lease_valid) {
      return make_violation("P4: the lease of {} on session_id={} is still valid",
                            client.get_address(), session_id);
    }
  }
  return {};
}

void ExpiryChecker::observe_delivery(const Transmission& transmission) {
  if (transmission.message.has_close_session()) {
    closed_session_ids_.insert(transmission.message.close_session().session_id());
  }
}

}  // namespace epochfs
