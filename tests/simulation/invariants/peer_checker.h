#pragma once

#include <cstdint>
#include <map>
#include <tuple>
#include <utility>

#include "model/identifiers.h"
#include "proto/peer.pb.h"
#include "simulation/invariants/message_checker.h"

namespace epochfs {

// Checks these rules of the requests between shard leaders:
//
// - A leader that has admitted a connection of another shard admits no earlier one afterwards.
// - A coordinator ends a session on a shard only after that shard has applied the session's parts.
class PeerChecker final : public MessageChecker {
 public:
  Result<void> check_send(const Transmission& transmission) override;
  void observe_delivery(const Transmission& transmission) override;

 private:
  // The receiving process, its start count and its Raft term, and the sending shard.
  using AdmissionKey = std::tuple<const SimulatedProcess*, uint64_t, uint64_t, ShardId>;

  Result<void> check_admission(const SimulatedProcess& leader, const proto::PeerHello& hello);

  // The maps with a process in their key are only looked up, never iterated.
  std::map<const SimulatedProcess*, uint64_t> raft_terms_;
  // The sender's term and connection number in the latest admitted hello.
  std::map<AdmissionKey, std::pair<uint64_t, uint64_t>> admissions_;
  std::map<uint64_t, proto::PeerHello> unanswered_hellos_;  // By connection id.
  // The session of each unanswered part, by connection id and request id.
  std::map<uint64_t, std::map<uint64_t, SessionId>> unanswered_parts_;
};

}  // namespace epochfs
