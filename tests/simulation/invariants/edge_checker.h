#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <tuple>

#include "simulated_cluster/simulated_cluster.h"
#include "simulation/invariants/message_checker.h"

namespace epochfs {

// Checks that an edge which has answered a recovery reports the session as fenced to its client,
// for as long as the edge keeps its disk.
class EdgeChecker final : public MessageChecker {
 public:
  explicit EdgeChecker(SimulatedCluster& cluster) : cluster_(cluster) {}

  Result<void> check_send(const Transmission& transmission) override;
  void observe_delivery(const Transmission& transmission) override;

  // Returns the highest sequence that the session's client has sent to any edge.
  [[nodiscard]] Sequence get_sent_sequence(SessionId session_id) const;

 private:
  // The edge's address, the number of times that its disk was replaced, and the session.
  using Fence = std::tuple<std::string, uint64_t, SessionId>;

  [[nodiscard]] Fence make_fence(const Transmission& reply) const;

  SimulatedCluster& cluster_;
  // The session of the latest attachment or recovery request, by connection id.
  std::map<uint64_t, SessionId> session_ids_;
  std::set<Fence> fences_;
  std::map<SessionId, Sequence> sent_sequences_;
};

}  // namespace epochfs
