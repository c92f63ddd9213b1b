#include "simulation/invariants/edge_checker.h"

#include <algorithm>

#include "proto/message.pb.h"
#include "simulation/violation.h"

namespace epochfs {

Result<void> EdgeChecker::check_send(const Transmission& transmission) {
  const proto::Message& message = transmission.message;
  if (const auto& epochs = message.edge_append().epochs(); !epochs.empty()) {
    Sequence& sequence = sent_sequences_[session_ids_.at(transmission.connection_id)];
    sequence = std::max(sequence, epochs.rbegin()->last_sequence());
  } else if (message.has_edge_recover_reply()) {
    fences_.insert(make_fence(transmission));
  } else if (message.has_edge_progress() && !message.edge_progress().is_fenced() &&
             fences_.contains(make_fence(transmission))) {
    return make_violation("P1: the edge accepts epochs of session_id={} after its recovery",
                          session_ids_.at(transmission.connection_id));
  }
  return {};
}

void EdgeChecker::observe_delivery(const Transmission& transmission) {
  const proto::Message& message = transmission.message;
  if (message.has_edge_attach()) {
    session_ids_[transmission.connection_id] = message.edge_attach().session_id();
  } else if (message.has_edge_recover_request()) {
    session_ids_[transmission.connection_id] = message.edge_recover_request().session_id();
  }
}

Sequence EdgeChecker::get_sent_sequence(SessionId session_id) const {
  const auto sequence = sent_sequences_.find(session_id);
  return sequence == sent_sequences_.end() ? 0 : sequence->second;
}

EdgeChecker::Fence EdgeChecker::make_fence(const Transmission& reply) const {
  const std::string& address = reply.sender.get_options().address;
  return {address, cluster_.find_host(address)->get_disk_replacement_count(),
          session_ids_.at(reply.connection_id)};
}

}  // namespace epochfs
