#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <utility>

#include "simulation/invariants/message_checker.h"

namespace epochfs {

// Checks that a leader confirms a renewal, or answers another shard's request to validate, apply or
// end a session, only after a follower has answered it since the request arrived. Otherwise the
// reply could come from a deposed leader, or report writes that are not committed. It applies to
// groups of at least three replicas, which never shrink to one voter.
class QuorumChecker final : public MessageChecker {
 public:
  Result<void> check_send(const Transmission& transmission) override;
  void observe_delivery(const Transmission& transmission) override;

 private:
  std::set<uint64_t> relayed_connection_ids_;
  std::map<const SimulatedProcess*, uint64_t> relay_request_connection_ids_;  // The latest of each.
  // The append replies that each process has received. Only looked up, never iterated.
  std::map<const SimulatedProcess*, uint64_t> append_reply_counts_;
  // The receiver's count when each unanswered request arrived, by connection id and request id.
  std::map<std::pair<uint64_t, uint64_t>, uint64_t> requests_;
};

}  // namespace epochfs
