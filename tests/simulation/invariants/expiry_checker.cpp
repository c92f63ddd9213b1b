#include "simulation/invariants/expiry_checker.h"

#include <algorithm>
#include <chrono>

#include "model/session_timing.h"
#include "proto/message.pb.h"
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
  if (transmission.message.session_state().phase() == proto::SESSION_PHASE_ACTIVE) {
    observe_active_state(transmission);
  }
  const SessionId session_id = get_inactive_session_id(transmission.message);
  return session_id == 0 || closed_session_ids_.contains(session_id) ? Result<void>()
                                                                     : check_expiry(session_id);
}

void ExpiryChecker::observe_active_state(const Transmission& reply) {
  const proto::SessionState& state = reply.message.session_state();
  Session& session = sessions_[state.session_id()];
  if (state.lease_duration_ms() != 0) {
    session.lease_duration = std::chrono::milliseconds(state.lease_duration_ms());
  }
  if (const auto renewal =
          renewal_times_.extract({reply.connection_id, reply.message.request_id()})) {
    session.renewal_time = std::max(session.renewal_time, renewal.mapped());
  }
}

Result<void> ExpiryChecker::check_expiry(SessionId session_id) {
  expiry_times_.try_emplace(session_id, cluster_.get_world().get_elapsed_time());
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
  const Session& session = sessions_[session_id];
  const Duration silence = cluster_.get_world().get_elapsed_time() - session.renewal_time;
  const Duration max_drift = silence * (cluster_.get_options().max_clock_drift_ppm + 1) / 1'000'000;
  if (session.renewal_time != Duration(0) &&
      silence + max_drift < get_session_timeout(session.lease_duration)) {
    return make_violation(
        "P4: session_id={} with lease_duration_ms={} was renewed duration_ms={} ago", session_id,
        session.lease_duration / std::chrono::milliseconds(1),
        silence / std::chrono::milliseconds(1));
  }
  return {};
}

void ExpiryChecker::observe_delivery(const Transmission& transmission) {
  if (transmission.message.has_renew_session()) {
    renewal_times_[{transmission.connection_id, transmission.message.request_id()}] =
        cluster_.get_world().get_elapsed_time();
  }
  if (transmission.message.has_close_session()) {
    closed_session_ids_.insert(transmission.message.close_session().session_id());
  }
}

}  // namespace epochfs
