#include "simulation/membership_changer.h"

#include <algorithm>
#include <numeric>
#include <utility>

#include "base/probe.h"
#include "model/cluster_map.h"
#include "proto/message.pb.h"
#include "simulation/trace.h"

namespace epochfs {

MembershipChanger::MembershipChanger(SimulatedCluster& cluster, const Scenario& scenario)
    : cluster_(cluster),
      random_(cluster.get_world().get_random()),
      process_(cluster.add_raw_client()),
      active_server_ids_(scenario.cluster.server_count),
      next_server_id_(scenario.cluster.server_count) {
  std::iota(active_server_ids_.begin(), active_server_ids_.end(), 0);
  for (const proto::Site& site : cluster.get_cluster_map().sites()) {
    edge_addresses_.push_back(list_edge_addresses(cluster.get_cluster_map(), site.name()));
  }
  for (uint32_t index = 0; index < scenario.membership_change_count; ++index) {
    cluster.get_world().schedule_task(random_.draw_duration(Duration(0), scenario.duration),
                                      [this] { queue_request(); });
  }
}

void MembershipChanger::queue_request() {
  requests_.push_back(random_.draw_chance(65) ? draw_server_change() : draw_edge_change());
  if (requests_.size() == 1) {
    send_request();
  }
}

proto::MembershipRequest MembershipChanger::draw_server_change() {
  proto::MembershipRequest request;
  if (next_server_id_ < cluster_.get_server_count() && random_.draw_chance(80)) {
    request.add_added_server_addresses(cluster_.get_server(next_server_id_).get_address());
  }
  const int replica_count = cluster_.get_cluster_map().shards(0).server_ids_size();
  if (std::ssize(active_server_ids_) + request.added_server_addresses_size() > replica_count &&
      random_.draw_chance(60)) {
    request.add_drained_server_ids(random_.draw_element(active_server_ids_));
    std::erase(active_server_ids_, request.drained_server_ids(0));
  }
  if (!request.added_server_addresses().empty()) {
    active_server_ids_.push_back(next_server_id_++);
  }
  return request;
}

// A site never shrinks, so the edges that may lose their disks stay a minority.
proto::MembershipRequest MembershipChanger::draw_edge_change() {
  const auto site_index = static_cast<uint32_t>(random_.draw_below(edge_addresses_.size()));
  std::vector<std::string>& addresses = edge_addresses_[site_index];
  const std::vector<std::string> previous_addresses = addresses;
  std::vector<std::string> removable_addresses = addresses;
  proto::MembershipRequest request;
  request.set_site_name(cluster_.get_cluster_map().sites(static_cast<int>(site_index)).name());
  for (uint32_t edge_index = 0; edge_index < cluster_.get_edge_count(); ++edge_index) {
    const std::string& address = cluster_.get_edge(site_index, edge_index).get_address();
    if (std::ranges::count(previous_addresses, address) != 0 || random_.draw_chance(30)) {
      continue;
    }
    request.add_added_edge_addresses(address);
    addresses.push_back(address);
    if (!removable_addresses.empty() && random_.draw_chance(85)) {
      const std::string removed_address = random_.draw_element(removable_addresses);
      request.add_removed_edge_addresses(removed_address);
      std::erase(removable_addresses, removed_address);
      std::erase(addresses, removed_address);
    }
  }
  return request;
}

void MembershipChanger::send_request() {
  TRACE_SIMULATION(spdlog::level::debug, cluster_.get_world(), "membership request {}",
                   requests_.front().ShortDebugString());
  if (link_ == nullptr) {
    link_ = std::make_unique<client::ShardLink>(
        process_, client::make_link_options(cluster_.get_cluster_map(), kRootShardId));
  }
  proto::Message message;
  *message.mutable_membership_request() = requests_.front();
  link_->send_request(std::move(message), client::Channel::kControl, [this](const proto::Message&) {
    PROBE("simulation.membership_request");
    requests_.pop_front();
    if (!requests_.empty()) {
      send_request();
    }
  });
}

}  // namespace epochfs
