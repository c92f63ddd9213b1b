#include "simulation/loss_declarer.h"

#include <algorithm>
#include <functional>
#include <utility>

#include "base/probe.h"
#include "proto/message.pb.h"
#include "proto/raft.pb.h"
#include "raft/membership.h"
#include "simulation/trace.h"

namespace epochfs {
namespace {

// An unverified replica sends status requests at least once a second.
constexpr Duration kCheckInterval = std::chrono::seconds(2);
// A membership is proposed only after its predecessor is committed. Even if the newest one reached
// no surviving replica, one of them holds the predecessor, and so knows that the one before it is
// committed.
constexpr uint64_t kMaxUncertainVersionCount = 2;

}  // namespace

void LossDeclarer::observe_message(const Transmission& transmission) {
  if (!transmission.message.has_raft()) {
    return;
  }
  const proto::RaftMessage& message = transmission.message.raft();
  Shard& shard = shards_[transmission.sender.get_options().service_id];
  if (message.has_status_request()) {
    shard.unverified_ids.insert(message.sender_id());
  }
  if (message.has_status_reply()) {
    const proto::RaftStatusReply& reply = message.status_reply();
    shard.reported_committed_version =
        std::max(shard.reported_committed_version, reply.committed_membership().version());
    record_membership(shard, reply.committed_membership());
    record_membership(shard, reply.pending_membership());
  }
  for (const proto::RaftEntry& entry : message.append_request().entries()) {
    record_membership(shard, entry.membership());
  }
}

void LossDeclarer::start_declarations(std::vector<ServerId> lost_ids) {
  lost_ids_ = std::move(lost_ids);
  schedule_check();
}

void LossDeclarer::record_membership(Shard& shard, const proto::ShardMembership& membership) {
  const auto [first, last] = shard.memberships.equal_range(membership.version());
  if (!membership.voter_ids().empty() && std::none_of(first, last, [&](const auto& known) {
        return std::ranges::equal(known.second.voter_ids(), membership.voter_ids()) &&
               std::ranges::equal(known.second.absent_ids(), membership.absent_ids());
      })) {
    shard.memberships.emplace(membership.version(), membership);
  }
}

// A leader's proposal may have reached no follower.
void LossDeclarer::record_logged_memberships(ShardId shard_id, Shard& shard) const {
  for (ServerId server_id = 0; server_id < cluster_.get_server_count(); ++server_id) {
    if (const HostedService* service = cluster_.get_server(server_id).find_service(shard_id)) {
      service->log->visit_records([&](uint64_t, std::string_view bytes) {
        if (proto::RaftLogRecord record;
            record.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
          record_membership(shard, record.entry().membership());
        }
      });
    }
  }
}

void LossDeclarer::schedule_check() {
  for (auto& [shard_id, shard] : shards_) {
    shard.reported_committed_version = 0;
    shard.unverified_ids.clear();
  }
  cluster_.get_world().schedule_task(kCheckInterval, [this] {
    if (!lost_ids_.empty()) {
      declare_on_waiting_shards();
      schedule_check();
    }
  });
}

void LossDeclarer::declare_on_waiting_shards() {
  for (auto& [shard_id, shard] : shards_) {
    if (!shard.is_declared && awaits_lost_server(shard_id)) {
      record_logged_memberships(shard_id, shard);
      shard.is_declared = must_wait(shard_id, shard);
      TRACE_SIMULATION(spdlog::level::debug, cluster_.get_world(),
                       "shard_id={} awaits a lost server: must_wait={}", shard_id,
                       shard.is_declared);
    }
    if (shard.is_declared) {
      PROBE("simulation.server_declared_lost");
      for (server::ShardNode* replica : list_replicas(shard_id)) {
        std::ignore = replica->declare_servers_lost(lost_ids_);
      }
    }
  }
}

std::vector<server::ShardNode*> LossDeclarer::list_replicas(ShardId shard_id) const {
  std::vector<server::ShardNode*> replicas;
  for (ServerId server_id = 0; server_id < cluster_.get_server_count(); ++server_id) {
    if (server::ShardNode* replica = cluster_.get_server(server_id).find_replica(shard_id)) {
      replicas.push_back(replica);
    }
  }
  return replicas;
}

bool LossDeclarer::is_lost(ServerId server_id) const {
  return contains_server(lost_ids_, server_id);
}

bool LossDeclarer::awaits_lost_server(ShardId shard_id) const {
  return std::ranges::any_of(list_replicas(shard_id), [this](const server::ShardNode* replica) {
    return std::ranges::any_of(replica->get_awaited_server_ids(),
                               std::bind_front(&LossDeclarer::is_lost, this));
  });
}

// A shard must wait if a lost server may be a present voter, and the verified voters may be no
// majority.
bool LossDeclarer::must_wait(ShardId shard_id, const Shard& shard) const {
  if (shard.memberships.empty()) {
    return true;  // No peer has ever replied, so the group has not bootstrapped.
  }
  const auto is_verified = [&](ServerId server_id) {
    return cluster_.get_server(server_id).find_replica(shard_id) != nullptr &&
           !shard.unverified_ids.contains(server_id);
  };
  const uint64_t newest_version = shard.memberships.rbegin()->first;
  bool has_lost_voter = false;
  bool has_verified_majority = true;
  for (const auto& [version, membership] : shard.memberships) {
    if (version < shard.reported_committed_version ||
        version + kMaxUncertainVersionCount < newest_version) {
      continue;
    }
    for (const ServerId lost_id : lost_ids_) {
      has_lost_voter |= raft::is_present(membership, lost_id);
    }
    has_verified_majority &= raft::has_present_majority(membership, is_verified);
  }
  return has_lost_voter && !has_verified_majority;
}

}  // namespace epochfs
