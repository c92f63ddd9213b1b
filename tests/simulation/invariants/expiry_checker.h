#pragma once

#include <set>

#include "simulated_cluster/simulated_cluster.h"
#include "simulation/invariants/message_checker.h"

namespace epochfs {

// Checks that no server treats a session as expired while its client relies on its lease.
class ExpiryChecker final : public MessageChecker {
 public:
  explicit ExpiryChecker(SimulatedCluster& cluster) : cluster_(cluster) {}

  Result<void> check_send(const Transmission& transmission) override;
  void observe_delivery(const Transmission& transmission) override;

 private:
  SimulatedCluster& cluster_;
  std::set<SessionId> closed_session_ids_;  // Their clients have asked to end them.
};

}  // namespace epochfs
