#include "server/packs/pack_service.h"

#include <algorithm>
#include <utility>

#include "base/probe.h"
#include "model/cluster_map.h"

namespace epochfs::server {
namespace {

constexpr Duration kPollInterval = std::chrono::milliseconds(200);
constexpr size_t kCheckedPackCount = 16;

}  // namespace

PackService::PackService(ShardContext& shard, Participant& participant,
                         const PackTransport::Node& node,
                         std::function<std::vector<ServerId>()> list_healthy_replicas, Task on_poll)
    : context_{.shard = shard,
               .options = node.options,
               .transport = {shard, node},
               .list_healthy_replicas = std::move(list_healthy_replicas)},
      merger_(context_, participant),
      timer_(shard.get_runtime()) {
  timer_.start_periodic(kPollInterval, [this, on_poll = std::move(on_poll)] {
    start_due_work();
    if (has_had_packs()) {
      on_poll();
    }
  });
}

bool PackService::has_had_packs() const {
  return load_pack_totals(context_.get_records()).has_value();
}

std::vector<ServerId> PackService::list_damaged_servers() const {
  return list_indexed_servers(context_.get_records(), PackIndex::kDamagedCopy);
}

void PackService::start_due_work() {
  if (has_had_packs()) {
    inventory_.start_due_work();
    repairer_.start_due_work();
    merger_.start_due_work();
    scrubber_.start_due_work();
  }
  collector_.start_due_work();
  if (context_.may_create_packs()) {
    migrator_.start_due_work();
  }
}

void PackService::handle_replica_connection(ServerId server_id) {
  context_.transport.clear_suspicion(server_id);
  inventory_.restart_inventory(server_id);
}

void PackService::handle_moved_replica(ServerId server_id) {
  context_.transport.close_connection(
      server_id, {std::errc::connection_reset, "another process has the server's address"});
  handle_replica_connection(server_id);
}

void PackService::remove_incomplete_servers(
    google::protobuf::RepeatedField<uint32_t>& server_ids) const {
  server_ids.erase(
      std::remove_if(server_ids.begin(), server_ids.end(),
                     [this](ServerId server_id) { return !inventory_.has_all_copies(server_id); }),
      server_ids.end());
}

void PackService::update_report(proto::ShardReport& report) const {
  remove_incomplete_servers(*report.mutable_healthy_server_ids());
  // A follower may not have reported its store in this term.
  for (const ServerId server_id : list_damaged_servers()) {
    if (context_.is_target(server_id) &&
        std::ranges::count(report.stores(), server_id, &proto::StoreHealth::server_id) == 0) {
      report.add_stores()->set_server_id(server_id);
    }
  }
  for (proto::StoreHealth& health : *report.mutable_stores()) {
    scrubber_.add_health(health);
  }
  // A leaving server erases its replica once the map has recorded the new membership.
  const proto::ShardPlacement& placement =
      get_placement(context_.shard.get_cluster_map(), context_.options.shard_id);
  if (has_had_packs() && (repairer_.has_leaving_copies() ||
                          report.membership().placement_version() > placement.version())) {
    PROBE("packs.move_awaits_copies");
    *report.mutable_membership() = placement.membership();
  }
}

void PackService::check_packs(PackId first_pack_id,
                              std::function<void(proto::ReplicaCheckReply)> on_done) {
  scrubber_.verify_packs(
      first_pack_id, kCheckedPackCount,
      [this, on_done = std::move(on_done)](proto::ReplicaCheckReply reply) {
        // A server that is still catching up has no damage.
        for (const proto::PackDamage& damage : std::exchange(*reply.mutable_pack_damage(), {})) {
          if (inventory_.has_all_copies(damage.server_id())) {
            *reply.add_pack_damage() = damage;
          } else {
            reply.add_unverified_server_ids(damage.server_id());
          }
        }
        on_done(std::move(reply));
      });
}

}  // namespace epochfs::server
