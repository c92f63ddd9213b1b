#pragma once

#include <cstdint>
#include <deque>
#include <memory>
#include <string>
#include <vector>

#include "client/link/shard_link.h"
#include "simulation/scenario.h"

namespace epochfs {

// An administrator who adds, drains and replaces servers and edges at random times, without waiting
// for earlier changes to finish. It sends only valid requests, one at a time.
class MembershipChanger {
 public:
  MembershipChanger(SimulatedCluster& cluster, const Scenario& scenario);

  [[nodiscard]] bool has_pending_request() const { return !requests_.empty(); }

 private:
  void queue_request();
  [[nodiscard]] proto::MembershipRequest draw_server_change();
  [[nodiscard]] proto::MembershipRequest draw_edge_change();
  void send_request();

  SimulatedCluster& cluster_;
  SeededRandom& random_;
  SimulatedProcess& process_;
  std::unique_ptr<client::ShardLink> link_;
  std::deque<proto::MembershipRequest> requests_;
  // As they are once all queued requests are applied.
  std::vector<ServerId> active_server_ids_;
  ServerId next_server_id_;
  std::vector<std::vector<std::string>> edge_addresses_;  // By site.
};

}  // namespace epochfs
