#include "simulation/store_damager.h"

#include <algorithm>
#include <iterator>
#include <string>

#include "simulation/trace.h"
#include "simulation/violation.h"

namespace epochfs {

void StoreDamager::damage_store(SimulatedHost& server, ShardId shard_id) {
  const HostedService* service = server.find_service(shard_id);
  if (service == nullptr || service->store->get_records().empty()) {
    return;
  }
  SeededRandom& random = cluster_.get_world().get_random();
  const MemoryRecords& records = service->store->get_records();
  auto record = std::next(records.begin(), static_cast<int64_t>(random.draw_below(records.size())));
  storage::KeyInterval interval = storage::make_single_key_interval(record->first);
  while (random.draw_chance(50) && ++record != records.end()) {
    interval.end = record->first;
  }
  if (interval.begin < storage::kFirstReplicatedKey ||
      intervals_[shard_id].find_overlap(interval.begin, interval.end)) {
    return;
  }
  intervals_[shard_id].add_interval(interval);
  const bool needs_replacement =
      random.draw_chance(10) && replaced_shard_ids_.insert(shard_id).second;
  TRACE_SIMULATION(spdlog::level::debug, cluster_.get_world(),
                   "{} has damage in shard_id={} from key={:?} to key={:?} needs_replacement={}",
                   server.get_address(), shard_id, interval.begin, interval.end, needs_replacement);
  service->store->add_latent_damage({interval, needs_replacement});
}

Result<void> StoreDamager::check_repairs(const RaftChecker& raft_checker) const {
  for (const auto& [shard_id, intervals] : intervals_) {
    ASSIGN_OR_RETURN(const proto::MembershipStatus status, cluster_.change_membership({}));
    const proto::ShardPlacement& placement = get_placement(status.cluster_map(), shard_id);
    // Otherwise the move ends soon, unless a later placement keeps the removed replica.
    const bool lacks_destination = std::ranges::any_of(placement.server_ids(), [&](ServerId id) {
      return cluster_.get_server(id).find_service(shard_id) == nullptr;
    });
    for (const ServerId server_id : list_host_ids(placement)) {
      if (lacks_destination && contains_server(placement.leaving_server_ids(), server_id) &&
          raft_checker.is_removed(shard_id, server_id)) {
        continue;
      }
      const HostedService* service = cluster_.get_server(server_id).find_service(shard_id);
      if (service != nullptr && service->store->has_damage()) {
        return make_violation("shard_id={} stays damaged on server_id={}", shard_id, server_id);
      }
    }
  }
  return {};
}

}  // namespace epochfs
