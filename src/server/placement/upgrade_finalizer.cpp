#include "server/placement/upgrade_finalizer.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/probe.h"
#include "model/cluster_map.h"
#include "proto/message.pb.h"

namespace epochfs::server {
namespace {

constexpr Duration kCheckInterval = std::chrono::milliseconds(100);

}  // namespace

UpgradeFinalizer::UpgradeFinalizer(ShardContext& context, const RevocationSet& revocations,
                                   std::function<void(proto::ClusterMap)> set_map,
                                   Requester requester)
    : context_(context),
      revocations_(revocations),
      set_map_(std::move(set_map)),
      requester_(std::move(requester)),
      timer_(context.get_runtime()) {
  query_after_commit();
}

// A shard stores the map of a probe, so that must be committed.
void UpgradeFinalizer::query_after_commit() {
  context_.run_after_commit(
      lifetime_.guard_callback([this, map = context_.get_cluster_map()] { send_queries(map); }));
}

void UpgradeFinalizer::send_queries(const proto::ClusterMap& map) {
  proto::PeerRequest probe;
  *probe.mutable_shard_probe()->mutable_cluster_map() = map;
  for (ShardId shard_id = 0; std::cmp_less(shard_id, map.shards_size()); ++shard_id) {
    shard_calls_[shard_id] =
        context_.call_shard(shard_id, probe, [this, shard_id](const proto::PeerReply& reply) {
          for (const proto::OlderSession& session : reply.shard_report().older_sessions()) {
            older_peers_.push_back(fmt::format("session_id={} of client={:?}", session.session_id(),
                                               session.client_name()));
          }
          shard_calls_.erase(shard_id);
        });
  }
  proto::Message listing;
  listing.mutable_edge_recover_request()->set_listed_shard_id(kRootShardId);
  for (const std::string& address : list_all_edge_addresses(map)) {
    edge_links_.try_emplace(address, context_.get_runtime(), revocations_, address)
        .first->second.send_request(
            {listing}, [this, address](const proto::EdgeRecoverReply& reply) {
              if (reply.max_format_version() < kLatestFormatVersion) {
                older_peers_.push_back(fmt::format("the edge at address={}", address));
              }
              edge_links_.erase(address);
            });
  }
  const bool is_map_final = map.min_peer_format_version() >= kLatestFormatVersion;
  timer_.start_periodic(kCheckInterval, [this, is_map_final] { check_replies(is_map_final); });
}

void UpgradeFinalizer::check_replies(bool is_map_final) {
  const auto is_unreachable = [](const auto& link) { return link.second.is_unreachable(); };
  if (requester_.is_connected() &&
      (!shard_calls_.empty() || !std::ranges::all_of(edge_links_, is_unreachable))) {
    return;
  }
  timer_.cancel();
  shard_calls_.clear();
  edge_links_.clear();
  is_answered_ = is_map_final || !older_peers_.empty();
  if (!older_peers_.empty()) {
    requester_.send_failure(
        {std::errc::device_or_resource_busy,
         fmt::format(
             "an older release is still in use by {}. Upgrade each such edge and mount, and "
             "export and discard each such session that is evicted",
             fmt::join(older_peers_, ", "))});
  } else if (is_map_final) {
    proto::Message reply;
    *reply.mutable_cluster_map() = context_.get_cluster_map();
    context_.run_after_commit([requester = requester_, reply] { requester.send_reply(reply); });
  } else if (requester_.is_connected()) {
    PROBE("placement.upgrade_finalized");
    spdlog::info("mounts and edges need format_version={} from now on", kLatestFormatVersion);
    proto::ClusterMap map = context_.get_cluster_map();
    map.set_version(map.version() + 1);
    map.set_min_peer_format_version(kLatestFormatVersion);
    set_map_(std::move(map));
    query_after_commit();
  }
}

}  // namespace epochfs::server
