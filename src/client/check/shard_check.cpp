#include "client/check/shard_check.h"

#include <algorithm>
#include <iterator>
#include <utility>

#include "base/probe.h"
#include "client/check/replica_comparison.h"
#include "client/link/reply_error.h"
#include "model/cluster_map.h"

namespace epochfs::client {
namespace {

constexpr Duration kPollInterval = std::chrono::milliseconds(500);
// A scan may take any time, so only a failing connection ends the wait.
constexpr int kMaxLeaderPollCount = 40;
constexpr int kMaxReplicaPollCount = 6;
constexpr int kMaxAttemptCount = 3;
constexpr int kMaxPackDamageCount = 100;  // For each server.

}  // namespace

ShardCheck::ShardCheck(Runtime& runtime, const proto::ClusterMap& cluster_map, ShardId shard_id,
                       const LinkBucketSet& link_buckets, Task on_done)
    : runtime_(runtime),
      cluster_map_(cluster_map),
      link_options_(make_link_options(cluster_map, shard_id)),
      link_buckets_(link_buckets),
      on_done_(std::move(on_done)),
      timer_(runtime) {
  timer_.start_periodic(kPollInterval, [this] { abandon_unreachable_servers(); });
  start_check();
}

void ShardCheck::start_check() {
  ++attempt_count_;
  replicas_.clear();
  leader_ = {.link = std::make_unique<ShardLink>(runtime_, link_options_)};
  proto::Message request;
  request.mutable_start_check();
  leader_.link->send_request(std::move(request), Channel::kControl,
                             [this](const proto::Message& reply) {
                               leader_.link.reset();
                               if (reply.has_replica_check_reply()) {
                                 request_digests(reply.replica_check_reply());
                               } else {
                                 leader_.error = get_reply_error(reply).message;
                                 continue_check();
                               }
                             });
}

void ShardCheck::request_digests(const proto::ReplicaCheckReply& start_reply) {
  check_id_ = start_reply.check_id();
  if (const proto::ClusterMap& map = start_reply.cluster_map();
      map.version() > cluster_map_.version() && is_valid_cluster_map(map) &&
      map.shards_size() >= cluster_map_.shards_size()) {
    cluster_map_ = map;
    link_options_ = make_link_options(map, link_options_.shard_id);
  }
  replicas_.resize(link_options_.servers.member_ids.size());
  for (size_t index = 0; index < replicas_.size(); ++index) {
    replicas_[index].server_id = link_options_.servers.member_ids[index];
    send_request(replicas_[index], index == 0);
  }
  verify_packs(start_reply.next_pack_id());
}

void ShardCheck::verify_packs(uint64_t first_pack_id) {
  if (first_pack_id == 0) {
    leader_.link.reset();
    return;
  }
  if (leader_.link == nullptr) {
    leader_.link = std::make_unique<ShardLink>(runtime_, link_options_);
  }
  leader_.unreachable_count = 0;
  proto::Message request;
  request.mutable_start_check()->set_first_pack_id(first_pack_id);
  leader_.link->send_request(
      std::move(request), Channel::kControl, [this](const proto::Message& message) {
        if (!message.has_replica_check_reply()) {
          leader_.error = get_reply_error(message).message;
        }
        const proto::ReplicaCheckReply& reply = message.replica_check_reply();
        for (const proto::PackDamage& damage : reply.pack_damage()) {
          if (++pack_damage_counts_[damage.server_id()] <= kMaxPackDamageCount) {
            add_damage(damage.server_id(), fmt::format("the data of inode_id={} at offset={}",
                                                       damage.inode_id(), damage.offset()));
          }
        }
        unverified_server_ids_.insert(reply.unverified_server_ids().begin(),
                                      reply.unverified_server_ids().end());
        verify_packs(reply.next_pack_id());
        continue_check();
      });
}

void ShardCheck::add_damage(ServerId server_id, const std::string& description) {
  damage_.insert(fmt::format("shard_id={}: the replica on server_id={} is damaged in {}",
                             link_options_.shard_id, server_id, description));
}

void ShardCheck::send_request(Replica& replica, bool includes_records) {
  ShardLinkOptions options = link_options_;
  options.servers.member_ids = {replica.server_id};
  options.servers.fallback_ids.clear();
  options.map_version.reset();
  replica.link = std::make_unique<ShardLink>(runtime_, std::move(options));
  proto::Message message;
  message.set_destination_server_id(replica.server_id);
  proto::ReplicaCheckRequest& request = *message.mutable_replica_check_request();
  request.set_check_id(check_id_);
  request.set_includes_records(includes_records);
  request.set_first_link_index(findings_ ? received_link_count_ : 0);
  replica.link->send_request(std::move(message), Channel::kControl,
                             [this, &replica, includes_records](proto::Message reply) {
                               receive_reply(replica, includes_records, std::move(reply));
                             });
}

void ShardCheck::receive_reply(Replica& replica, bool includes_records, proto::Message reply) {
  replica.link.reset();
  for (const std::string& damage : reply.replica_check_reply().damage()) {
    replica.is_damaged = true;
    add_damage(replica.server_id, damage);
  }
  if (!reply.has_replica_check_reply()) {
    replica.error = get_reply_error(reply).message;
  } else if (reply.replica_check_reply().has_unreadable_records()) {
    replica.error = "its records are damaged";
  } else {
    proto::ReplicaCheckReply& findings = *reply.mutable_replica_check_reply();
    replica.digest = findings.digest();
    replica.origin = findings.origin();
    if (includes_records) {
      add_findings(std::move(findings));
    }
    if (includes_records && received_link_count_ < findings_->link_count()) {
      send_request(replica, true);
    }
  }
  continue_check();
}

void ShardCheck::add_findings(proto::ReplicaCheckReply findings) {
  const auto links = std::exchange(*findings.mutable_links(), {});
  if (!findings_) {
    findings_ = std::move(findings);
    link_summary_ = {};
    received_link_count_ = 0;
  }
  for (const proto::RemoteLink& link : links) {
    ++received_link_count_;
    link_summary_.add_link(link);
    if (link_buckets_[get_link_bucket_index(link.child_id())]) {
      *findings_->add_links() = link;
    }
  }
}

void ShardCheck::abandon_unreachable_servers() {
  const auto poll_server = [](Replica& replica, int max_poll_count) {
    if (replica.link && !replica.link->get_connection_error().empty() &&
        ++replica.unreachable_count > max_poll_count) {
      replica.error = replica.link->get_connection_error();
      replica.link.reset();
    }
  };
  poll_server(leader_, kMaxLeaderPollCount);
  for (Replica& replica : replicas_) {
    poll_server(replica, kMaxReplicaPollCount);
  }
  continue_check();
}

void ShardCheck::continue_check() {
  if (leader_.link || std::ranges::any_of(replicas_, [](const Replica& replica) {
        return replica.link != nullptr;
      })) {
    return;
  }
  if (findings_ && received_link_count_ < findings_->link_count()) {
    findings_.reset();
  }
  if (Replica* replica = find_better_replica()) {
    findings_.reset();
    send_request(*replica, true);
    return;
  }
  const auto substitute = std::ranges::find_if(
      replicas_, [](const Replica& replica) { return replica.digest && replica.error.empty(); });
  if (!findings_ && substitute != replicas_.end()) {
    send_request(*substitute, true);
    return;
  }
  // The replicas that had the snapshots may have moved away since.
  if (!findings_ && !replicas_.empty() && cluster_map_.version() != 0 &&
      attempt_count_ < kMaxAttemptCount) {
    PROBE("client.check_repeated");
    start_check();
    return;
  }
  timer_.start_once(Duration::zero(), on_done_);
}

ShardCheck::Replica* ShardCheck::find_better_replica() {
  if (!findings_ || findings_->origin() == proto::STORE_ORIGIN_LOG) {
    return nullptr;
  }
  const auto replica = std::ranges::find_if(replicas_, [this](const Replica& other) {
    return other.origin == proto::STORE_ORIGIN_LOG && other.error.empty() && !other.is_damaged &&
           other.digest != findings_->digest();
  });
  return replica == replicas_.end() ? nullptr : &*replica;
}

Result<void> ShardCheck::collect_findings(CheckReport& report,
                                          std::vector<proto::RemoteLink>& links) {
  const ShardId shard_id = link_options_.shard_id;
  if (!findings_) {
    return make_error(std::errc::io_error, "cannot check shard_id={}: {}", shard_id,
                      replicas_.empty() ? leader_.error : replicas_.front().error);
  }
  if (!leader_.error.empty()) {
    return make_error(std::errc::io_error, "cannot check the packs of shard_id={}: {}", shard_id,
                      leader_.error);
  }
  report.object_count += findings_->object_count();
  report.used += decode_space(findings_->used());
  for (const std::string& defect : findings_->defects()) {
    report.defects.push_back(fmt::format("shard_id={}: {}", shard_id, defect));
  }
  std::vector<ReplicaDigest> digests;
  for (const Replica& replica : replicas_) {
    if (replica.is_damaged) {
      continue;
    }
    if (!replica.digest) {
      report.warnings.push_back(
          fmt::format("shard_id={}: the replica on server_id={} was not compared: {}", shard_id,
                      replica.server_id, replica.error));
      continue;
    }
    if (unverified_server_ids_.contains(replica.server_id)) {
      report.warnings.push_back(
          fmt::format("shard_id={}: some packs on server_id={} were not verified", shard_id,
                      replica.server_id));
    }
    ++report.compared_replica_count;
    digests.push_back({replica.server_id, *replica.digest, replica.origin});
  }
  compare_replicas(shard_id, digests, report);
  std::ranges::move(*findings_->mutable_links(), std::back_inserter(links));
  return {};
}

void ShardCheck::collect_pending_ids(std::set<InodeId>& inode_ids) const {
  inode_ids.insert(findings_->pending_inode_ids().begin(), findings_->pending_inode_ids().end());
}

}  // namespace epochfs::client
