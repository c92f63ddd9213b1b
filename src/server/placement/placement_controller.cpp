#include "server/placement/placement_controller.h"

#include <fmt/ranges.h>
#include <google/protobuf/util/message_differencer.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "model/cluster_map.h"
#include "model/map_history.h"
#include "proto/message.pb.h"
#include "server/placement/membership_request.h"
#include "server/placement/placement_planner.h"
#include "server/placement/placement_progress.h"

namespace epochfs::server {
namespace {

constexpr Duration kIdleInterval = std::chrono::seconds(1);
constexpr Duration kBusyInterval = std::chrono::milliseconds(250);
constexpr Duration kReclaimInterval = std::chrono::seconds(10);

// Mounts wait for the format version, so the interval restarts here after its announcement.
constexpr Duration kMinInterval = std::chrono::milliseconds(10);

// Returns why `status` lacks `format_version`, or fails if that is the release of a running server.
Result<std::string> explain_missing_format_version(const proto::MembershipStatus& status,
                                                   uint32_t format_version) {
  std::vector<int> outdated_ids;
  std::vector<int> silent_ids;
  for (int server_id = 0; server_id < status.servers_size(); ++server_id) {
    const uint32_t max_version = status.servers(server_id).max_format_version();
    if (max_version < format_version &&
        !contains_server(status.cluster_map().removed_server_ids(), server_id)) {
      (max_version == 0 ? silent_ids : outdated_ids).push_back(server_id);
    }
  }
  if (!outdated_ids.empty()) {
    return make_error(std::errc::protocol_not_supported,
                      "server_ids={} run an older release; upgrade them first", outdated_ids);
  }
  if (silent_ids.empty()) {
    return fmt::format("the servers are adopting format_version={}", format_version);
  }
  return fmt::format("format_version={} waits for server_ids={}; start, drain or replace them",
                     format_version, silent_ids);
}

Result<void> check_root_credential(const proto::Credential& credential) {
  if (!credential.may_act_as_root()) {
    return make_error(std::errc::operation_not_permitted,
                      "credential name={:?} may not act as root", credential.name());
  }
  return {};
}

// Returns the next map if shards have reported their first leaders. Shortly after the start of a
// term it waits for all of them, so that a new cluster needs one version.
std::optional<proto::ClusterMap> record_first_leaders(const proto::MembershipStatus& status,
                                                      Duration interval) {
  proto::ClusterMap map = status.cluster_map();
  bool is_changed = false;
  for (int shard_id = 0; shard_id < map.shards_size(); ++shard_id) {
    if (status.shards(shard_id).has_leader_server_id() && !has_had_leader(map, shard_id)) {
      map.mutable_shards(shard_id)->set_has_had_leader(true);
      is_changed = true;
    }
  }
  map.set_version(map.version() + 1);
  return is_changed && (have_all_had_leaders(map) || interval >= kBusyInterval)
             ? std::optional(std::move(map))
             : std::nullopt;
}

}  // namespace

PlacementController::PlacementController(Dependencies dependencies)
    : dependencies_(std::move(dependencies)),
      map_(dependencies_.context.get_cluster_map()),
      servers_(dependencies_.context.get_runtime(), dependencies_.options.cluster_map,
               [this] { raise_format_version_early(); }),
      shards_(dependencies_.context),
      timer_(dependencies_.context.get_runtime()),
      origin_timer_(dependencies_.context.get_runtime()) {
  // Until then the term may adopt a newer map of its server.
  origin_timer_.start_once(Duration::zero(), [this] {
    proto::ClusterMap map = map_;
    add_map_origin(map, dependencies_.context.get_runtime().generate_random_number());
    dependencies_.set_map(std::move(map));
    run_round(Duration::zero());
  });
}

Result<void> PlacementController::handle_request(const proto::MembershipRequest& request,
                                                 const proto::Credential& credential,
                                                 const Requester& requester) {
  RETURN_IF_ERROR(check_root_credential(credential));
  ASSIGN_OR_RETURN(proto::ClusterMap map, apply_membership_request(map_, request));
  if (!google::protobuf::util::MessageDifferencer::Equals(map, map_)) {
    spdlog::info("credential name={:?} changes the membership: {}", credential.name(),
                 request.ShortDebugString());
    map.set_version(map.version() + 1);
    dependencies_.set_map(std::move(map));
    schedule_round(kBusyInterval);
  }
  shards_.request_current_reports([this, requester](std::vector<proto::ShardReport> reports) {
    send_status(std::move(reports), requester);
  });
  return {};
}

void PlacementController::send_status(std::vector<proto::ShardReport> reports,
                                      const Requester& requester) {
  proto::Message reply;
  proto::MembershipStatus& status = *reply.mutable_membership_status() = collect_status();
  reports.resize(status.shards_size());
  status.mutable_shards()->Assign(reports.begin(), reports.end());
  status.set_is_settled(is_map_in_effect(status) && !plan_step(status));
  dependencies_.context.run_after_commit(
      [requester, reply = std::move(reply)]() mutable { requester.send_reply(std::move(reply)); });
}

Result<void> PlacementController::check_format_version(uint32_t format_version,
                                                       const Requester& requester) const {
  proto::Message message;
  proto::FormatVersionReply& reply = *message.mutable_format_version_reply();
  if (has_format_version(dependencies_.options.cluster_map, format_version)) {
    *reply.mutable_cluster_map() = dependencies_.options.cluster_map;
  } else {
    ASSIGN_OR_RETURN(*reply.mutable_wait_reason(),
                     explain_missing_format_version(collect_status(), format_version));
  }
  requester.send_reply(std::move(message));
  return {};
}

Result<void> PlacementController::finalize_upgrade(const proto::Credential& credential,
                                                   const Requester& requester) {
  RETURN_IF_ERROR(check_root_credential(credential));
  if (!has_format_version(map_, kLatestFormatVersion)) {
    ASSIGN_OR_RETURN(const std::string reason,
                     explain_missing_format_version(collect_status(), kLatestFormatVersion));
    return make_error(std::errc::device_or_resource_busy, "{}", reason);
  }
  finalizers_.remove_if([](const UpgradeFinalizer& finalizer) { return finalizer.is_finished(); });
  finalizers_.emplace_back(dependencies_.context, dependencies_.revocations.get_set(),
                           dependencies_.set_map, requester);
  return {};
}

void PlacementController::assign_home_shard(const proto::HomeShardRequest& request,
                                            const Requester& requester) {
  const uint32_t limit = request.shard_count() == 0 ? kMaxShardCount : request.shard_count();
  proto::Message reply;
  reply.mutable_home_shard_reply()->set_shard_id(shards_.assign_home_shard(
      std::min(limit, count_open_shards(map_)), dependencies_.pool.list_creation_shards()));
  if (const proto::ClusterMap& map = dependencies_.options.cluster_map;
      request.has_map_origin_id() && request.map_origin_id() != get_origin_id(map)) {
    *reply.mutable_home_shard_reply()->mutable_cluster_map() = map;
  }
  requester.send_reply(std::move(reply));
}

void PlacementController::schedule_round(Duration interval) {
  timer_.start_once(interval, [this, interval] { run_round(interval); });
}

// A server that dies before the version is raised cannot be recorded as absent, so a new cluster
// does not wait for the next round.
void PlacementController::raise_format_version_early() {
  if (has_format_version(map_, kLatestFormatVersion)) {
    return;
  }
  std::optional<proto::ClusterMap> map = plan_step(collect_status());
  if (map && (map->format_version() > map_.format_version() ||
              map->announced_format_version() > map_.announced_format_version())) {
    dependencies_.set_map(*std::move(map));
    schedule_round(kMinInterval);
  }
}

void PlacementController::run_round(Duration interval) {
  const proto::MembershipStatus status = collect_status();
  for (int server_id = 0; server_id < status.servers_size(); ++server_id) {
    dependencies_.pool.set_server_capacity(server_id, status.servers(server_id).capacity_bytes());
  }
  for (int shard_id = 0; shard_id < map_.shards_size(); ++shard_id) {
    if (const proto::ShardReport& report = status.shards(shard_id); report.has_leader_server_id()) {
      dependencies_.pool.set_used_bytes(shard_id, report.used_bytes());
    }
  }
  std::optional<proto::ClusterMap> map = plan_step(status);
  if (!map) {
    map = record_first_leaders(status, interval);
  }
  const bool is_busy = map || has_running_steps(map_);
  if (map) {
    dependencies_.set_map(*std::move(map));
  } else if (proto::ClusterMap trimmed = map_;
             drop_old_origins(trimmed, servers_.get_min_map_version())) {
    trimmed.set_version(trimmed.version() + 1);
    dependencies_.set_map(std::move(trimmed));
  } else {
    reclaim_space_for_moves(status);
  }
  servers_.send_probes(interval);
  shards_.send_probes(interval);
  schedule_round(is_busy ? std::clamp(2 * interval, kMinInterval, kBusyInterval) : kIdleInterval);
}

void PlacementController::reclaim_space_for_moves(const proto::MembershipStatus& status) {
  const TimePoint now = dependencies_.context.get_runtime().get_time();
  if (now >= next_reclaim_time_ && is_blocked_by_idle_space(status)) {
    next_reclaim_time_ = now + kReclaimInterval;
    // The next round must precede the new grants of active writers.
    dependencies_.reclaim_idle_space([this] { schedule_round(kMinInterval); });
  }
}

bool PlacementController::is_blocked_by_idle_space(const proto::MembershipStatus& status) const {
  return plan_next_map(status, {.may_open_shards = false,
                                .has_capacity = std::bind_front(
                                    &SpacePool::has_capacity_for_used_bytes, &dependencies_.pool)})
      .has_value();
}

proto::MembershipStatus PlacementController::collect_status() const {
  proto::MembershipStatus status;
  *status.mutable_cluster_map() = map_;
  for (int server_id = 0; server_id < map_.server_addresses_size(); ++server_id) {
    *status.add_servers() = servers_.get_status(server_id);
  }
  for (ShardId shard_id = 0; shard_id < count_placements(map_); ++shard_id) {
    *status.add_shards() = shards_.get_report(shard_id);
  }
  return status;
}

std::optional<proto::ClusterMap> PlacementController::plan_step(
    const proto::MembershipStatus& status) const {
  return plan_next_map(
      status, {.may_open_shards = dependencies_.revocations.is_distributed(),
               .has_capacity = std::bind_front(&SpacePool::has_capacity, &dependencies_.pool)});
}

}  // namespace epochfs::server
