#include "server/placement/placement_planner.h"

#include <algorithm>
#include <set>
#include <utility>
#include <vector>

#include "base/probe.h"
#include "model/cluster_map.h"
#include "raft/membership.h"
#include "server/placement/leader_balance.h"

namespace epochfs::server {
namespace {

class PlacementPlanner {
 public:
  PlacementPlanner(const proto::MembershipStatus& status, const PlacementLimits& limits)
      : status_(status),
        limits_(limits),
        map_(status.cluster_map()),
        replica_counts_(map_.server_addresses_size()) {
    map_.set_version(map_.version() + 1);
    for (ServerId server_id = 0; server_id < replica_counts_.size(); ++server_id) {
      if (is_eligible(server_id) && is_reachable(server_id)) {
        available_ids_.push_back(server_id);
      }
    }
  }

  std::optional<proto::ClusterMap> plan_next_map() && {
    raise_format_version();
    record_progress();
    count_replicas();
    evacuate_servers();
    if (has_membership_changed() && !available_ids_.empty()) {
      balance_replicas();
      if (map_.forming_shards().empty() && std::ranges::none_of(map_.shards(), is_moving)) {
        add_shards();
      }
      if (map_.forming_shards().empty() && std::ranges::none_of(map_.shards(), is_moving)) {
        is_changed_ |= balance_leaders(map_, available_ids_);
      }
    }
    return is_changed_ ? std::optional(std::move(map_)) : std::nullopt;
  }

 private:
  [[nodiscard]] bool is_eligible(ServerId server_id) const {
    return is_server_active(map_, server_id) &&
           !status_.servers(static_cast<int>(server_id)).is_lost();
  }

  [[nodiscard]] bool is_reachable(ServerId server_id) const {
    return status_.servers(static_cast<int>(server_id)).is_reachable();
  }

  // The placement of the cluster file stays as it is until the set of servers changes.
  [[nodiscard]] bool has_membership_changed() const {
    return std::cmp_not_equal(map_.server_addresses_size(), map_.bootstrap_server_count()) ||
           std::ranges::any_of(map_.shards(), &proto::ShardPlacement::version);
  }

  // A server that is down may return with an older release, so it must report or be removed first.
  // Once it has stored the announcement, an older release no longer starts on its disk.
  void raise_format_version() {
    uint32_t supported_version = kLatestFormatVersion;
    uint32_t stored_version = kLatestFormatVersion;
    for (int server_id = 0; server_id < map_.server_addresses_size(); ++server_id) {
      if (!contains_server(map_.removed_server_ids(), server_id)) {
        const proto::ServerStatus& server = status_.servers(server_id);
        supported_version = std::min(supported_version, server.max_format_version());
        stored_version = std::min(
            {stored_version, server.max_format_version(), server.announced_format_version()});
      }
    }
    if (supported_version == kLatestFormatVersion &&
        get_announced_format_version(map_) < supported_version) {
      PROBE("placement.format_version_announced");
      map_.set_announced_format_version(supported_version);
      is_changed_ = true;
    }
    if (!has_format_version(map_, stored_version)) {
      PROBE("placement.format_version_raised");
      map_.set_format_version(stored_version);
      is_changed_ = true;
    }
  }

  // A shard that has the current map attaches no session to an edge that has left its site.
  void release_retiring_edges() {
    std::set<std::string> used_addresses;
    for (int shard_id = 0; shard_id < map_.shards_size(); ++shard_id) {
      const proto::ShardReport& report = status_.shards(shard_id);
      if (!report.has_leader_server_id() ||
          report.map_version() != status_.cluster_map().version()) {
        return;
      }
      for (const proto::EdgeUsage& usage : report.edges()) {
        used_addresses.insert(usage.address());
      }
    }
    map_.clear_retiring_edge_addresses();
    retire_removed_edges(map_, used_addresses);
    is_changed_ |= !std::ranges::equal(map_.retiring_edge_addresses(),
                                       status_.cluster_map().retiring_edge_addresses());
  }

  void record_progress() {
    for (int shard_id = 0; shard_id < map_.shards_size(); ++shard_id) {
      is_changed_ |= raft::record_membership(*map_.mutable_shards(shard_id),
                                             status_.shards(shard_id).membership());
    }
    advance_new_shards();
    release_retiring_edges();
    demote_lost_initial_voters();
    auto& draining_ids = *map_.mutable_draining_server_ids();
    for (const ServerId server_id : status_.cluster_map().draining_server_ids()) {
      if (count_hosted_replicas(map_, server_id) == 0) {
        PROBE("placement.server_removed");
        draining_ids.erase(std::ranges::find(draining_ids, server_id));
        map_.add_removed_server_ids(server_id);
        is_changed_ = true;
      }
    }
  }

  // A shard refuses an object whose shard it does not know, so all must know a shard before it has
  // objects.
  void advance_new_shards() {
    const auto first_report = status_.shards().begin();
    if (map_.unopened_shard_count() != 0 && limits_.may_open_shards &&
        std::all_of(first_report, first_report + map_.shards_size(), [&](const auto& report) {
          return report.map_version() == status_.cluster_map().version();
        })) {
      PROBE("placement.shards_opened");
      map_.set_unopened_shard_count(0);
      is_changed_ = true;
    }
    auto& forming_shards = *map_.mutable_forming_shards();
    while (!forming_shards.empty() && status_.shards(map_.shards_size()).has_leader_server_id()) {
      *map_.add_shards() = forming_shards[0];
      forming_shards.erase(forming_shards.begin());
      map_.set_unopened_shard_count(map_.unopened_shard_count() + 1);
      is_changed_ = true;
    }
  }

  // A group is bootstrapped only once all its voters have answered, so a lost one becomes a
  // learner. The map may decide that for one initial voter: the group has logged no membership yet,
  // and every majority of the other initial voters intersects every majority of all, in case the
  // group already has a leader.
  void demote_lost_initial_voters() {
    for (proto::ShardPlacement& placement : *map_.mutable_forming_shards()) {
      std::vector<ServerId> silent_ids = list_host_ids(placement);
      std::erase_if(silent_ids, [this](ServerId server_id) { return is_reachable(server_id); });
      if (placement.has_membership() || placement.server_ids_size() == 1 ||
          silent_ids.size() != 1 || is_eligible(silent_ids.front())) {
        continue;
      }
      PROBE("placement.initial_voter_demoted");
      proto::ShardMembership membership = raft::get_known_membership(placement);
      membership.set_version(1);
      auto& voter_ids = *membership.mutable_voter_ids();
      voter_ids.erase(std::ranges::find(voter_ids, silent_ids.front()));
      *placement.mutable_membership() = std::move(membership);
      is_changed_ = true;
    }
  }

  void count_replicas() {
    for (ShardId shard_id = 0; shard_id < count_placements(map_); ++shard_id) {
      const proto::ShardPlacement& placement = get_placement(map_, shard_id);
      for (const ServerId server_id : placement.server_ids()) {
        ++replica_counts_[server_id];
        if (is_learner(placement, server_id)) {
          receiving_ids_.insert(server_id);
        }
      }
    }
  }

  [[nodiscard]] static bool is_learner(const proto::ShardPlacement& placement, ServerId server_id) {
    return is_moving(placement) && !contains_server(placement.membership().voter_ids(), server_id);
  }

  // A move whose learner cannot finish it gets another learner.
  void evacuate_servers() {
    for (int shard_id = 0; shard_id < map_.shards_size(); ++shard_id) {
      const proto::ShardPlacement& placement = map_.shards(shard_id);
      const auto source = std::ranges::find_if(placement.server_ids(), [&](ServerId server_id) {
        return !is_eligible(server_id) &&
               (!is_moving(placement) || is_learner(placement, server_id));
      });
      if (source == placement.server_ids().end()) {
        continue;
      }
      if (const std::optional<ServerId> destination_id = find_destination(shard_id)) {
        PROBE("placement.replica_evacuated");
        move_replica(shard_id, *source, *destination_id);
      }
    }
  }

  void balance_replicas() {
    uint64_t total_count = 0;
    for (const ServerId server_id : available_ids_) {
      total_count += replica_counts_[server_id];
    }
    const uint64_t server_count = available_ids_.size();
    for (int shard_id = 0; shard_id < map_.shards_size(); ++shard_id) {
      const proto::ShardPlacement& placement = map_.shards(shard_id);
      const auto& healthy_ids = status_.shards(shard_id).healthy_server_ids();
      if (is_moving(placement) ||
          !std::ranges::is_permutation(placement.server_ids(), healthy_ids)) {
        continue;
      }
      // The last of the fullest, so that the leader stays if it can.
      const ServerId source_id =
          *std::ranges::minmax_element(placement.server_ids(), {}, get_count_projection()).max;
      const std::optional<ServerId> destination_id = find_destination(shard_id);
      // A move from above the mean to below it never has to be undone.
      if (destination_id && replica_counts_[source_id] >= replica_counts_[*destination_id] + 2 &&
          replica_counts_[source_id] * server_count > total_count &&
          replica_counts_[*destination_id] * server_count < total_count) {
        PROBE("placement.replica_rebalanced");
        move_replica(shard_id, source_id, *destination_id);
      }
    }
  }

  void add_shards() {
    const uint64_t shard_count =
        std::min<uint64_t>(kMaxShardCount, available_ids_.size() * map_.bootstrap_shard_count() /
                                               map_.bootstrap_server_count());
    const int replica_count = map_.shards(0).server_ids_size();
    std::vector<ServerId> server_ids = available_ids_;
    while (count_placements(map_) < shard_count && std::ssize(server_ids) >= replica_count) {
      PROBE("placement.shard_added");
      // Rotating the ties keeps the same servers from sharing all their shards.
      std::ranges::sort(server_ids, {}, [this](ServerId server_id) {
        return std::pair(replica_counts_[server_id],
                         (server_id + count_placements(map_)) % replica_counts_.size());
      });
      proto::ShardPlacement& placement = *map_.add_forming_shards();
      placement.mutable_server_ids()->Assign(server_ids.begin(),
                                             server_ids.begin() + replica_count);
      for (const ServerId server_id : placement.server_ids()) {
        ++replica_counts_[server_id];
      }
      is_changed_ = true;
    }
  }

  [[nodiscard]] std::function<uint64_t(ServerId)> get_count_projection() const {
    return [this](ServerId server_id) { return replica_counts_[server_id]; };
  }

  [[nodiscard]] std::optional<ServerId> find_destination(int shard_id) const {
    const proto::ShardPlacement& placement = map_.shards(shard_id);
    std::optional<ServerId> best_id;
    for (const ServerId server_id : available_ids_) {
      if ((!best_id || replica_counts_[server_id] < replica_counts_[*best_id]) &&
          !contains_server(placement.server_ids(), server_id) &&
          !receiving_ids_.contains(server_id) &&
          (is_hosted_on(placement, server_id) || limits_.has_capacity(server_id, shard_id))) {
        best_id = server_id;
      }
    }
    return best_id;
  }

  void move_replica(int shard_id, ServerId source_id, ServerId destination_id) {
    proto::ShardPlacement& placement = *map_.mutable_shards(shard_id);
    std::vector<ServerId> target_ids(placement.server_ids().begin(), placement.server_ids().end());
    std::ranges::replace(target_ids, source_id, destination_id);
    raft::set_target_servers(placement, target_ids, map_.version());
    --replica_counts_[source_id];
    ++replica_counts_[destination_id];
    receiving_ids_.insert(destination_id);
    is_changed_ = true;
  }

  const proto::MembershipStatus& status_;
  const PlacementLimits& limits_;
  proto::ClusterMap map_;
  std::vector<uint64_t> replica_counts_;  // Of the targets, by server_id.
  std::vector<ServerId> available_ids_;   // Eligible and reachable.
  std::set<ServerId> receiving_ids_;
  bool is_changed_ = false;
};

}  // namespace

std::optional<proto::ClusterMap> plan_next_map(const proto::MembershipStatus& status,
                                               const PlacementLimits& limits) {
  return PlacementPlanner(status, limits).plan_next_map();
}

}  // namespace epochfs::server
