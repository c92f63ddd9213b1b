#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <utility>

#include "simulated_cluster/simulated_cluster.h"
#include "simulation/invariants/message_checker.h"

namespace epochfs {

// Checks that no server treats a session as expired while its client relies on its lease, or before
// the session timeout has passed since the latest confirmed renewal.
class ExpiryChecker final : public MessageChecker {
 public:
  explicit ExpiryChecker(SimulatedCluster& cluster) : cluster_(cluster) {}

  Result<void> check_send(const Transmission& transmission) override;
  void observe_delivery(const Transmission& transmission) override;

  // When a server first treated each session as expired.
  [[nodiscard]] const std::map<SessionId, Duration>& get_expiry_times() const {
    return expiry_times_;
  }

 private:
  struct Session {
    Duration lease_duration{0};
    Duration renewal_time{0};  // When the latest confirmed renewal reached the coordinator.
  };

  void observe_active_state(const Transmission& reply);
  [[nodiscard]] Result<void> check_expiry(SessionId session_id);

  SimulatedCluster& cluster_;
  std::map<SessionId, Session> sessions_;
  // The arrival of each unconfirmed renewal, by connection id and request id.
  std::map<std::pair<uint64_t, uint64_t>, Duration> renewal_times_;
  std::map<SessionId, Duration> expiry_times_;
  std::set<SessionId> closed_session_ids_;  // Their clients have asked to end them.
};

}  // namespace epochfs
