#include "client/link/session_opener.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <numeric>
#include <utility>

#include "client/link/reply_error.h"

namespace epochfs {
namespace {

// One TCP stream does not fill a 1 Gbit/s link at 40 ms.
constexpr size_t kBulkConnectionCount = 3;
constexpr Duration kRefusalRetryDelay = std::chrono::seconds(2);

bool is_valid(const proto::ClusterMap& cluster_map) {
  const auto is_known_server = [&](ServerId server_id) {
    return std::cmp_less(server_id, cluster_map.server_addresses_size());
  };
  return cluster_map.lease_duration_ms() > 0 && !cluster_map.shards().empty() &&
         std::ranges::all_of(cluster_map.shards(), [&](const proto::ShardPlacement& shard) {
           return !shard.server_ids().empty() &&
                  std::ranges::all_of(shard.server_ids(), is_known_server);
         });
}

}  // namespace

ShardLinkOptions make_link_options(const proto::ClusterMap& cluster_map, ShardId shard_id) {
  const auto& addresses = cluster_map.server_addresses();
  const auto& member_ids = cluster_map.shards(static_cast<int>(shard_id)).server_ids();
  return {.server_addresses = {addresses.begin(), addresses.end()},
          .member_ids = {member_ids.begin(), member_ids.end()},
          .shard_id = shard_id};
}

SessionOpener::SessionOpener(Runtime& runtime, const ClientOptions& options,
                             std::function<void(OpenedSession)> on_opened,
                             std::function<void(const Error&)> on_refused)
    : runtime_(runtime),
      options_(options),
      on_opened_(std::move(on_opened)),
      on_refused_(std::move(on_refused)),
      retry_timer_(runtime) {
  request_cluster_map();
}

std::string SessionOpener::get_connection_error() const {
  if (session_.link && !session_.link->get_connection_error().empty()) {
    return session_.link->get_connection_error();
  }
  return refusal_.empty() ? "opening a session" : refusal_;
}

void SessionOpener::request_cluster_map() {
  ShardLinkOptions link_options{.server_addresses = options_.server_addresses};
  link_options.member_ids.resize(options_.server_addresses.size());
  std::iota(link_options.member_ids.begin(), link_options.member_ids.end(), 0);
  session_.link = std::make_unique<ShardLink>(runtime_, std::move(link_options));

  proto::Message request;
  request.mutable_cluster_map_request();
  session_.link->send_request(
      std::move(request), Channel::kControl, [this](const proto::Message& reply) {
        if (!reply.has_cluster_map()) {
          handle_refusal(get_reply_error(reply));
        } else if (const Result<void> result = adopt_cluster_map(reply.cluster_map()); !result) {
          handle_refusal(result.error());
        } else if (options_.home_shard_id) {
          open_session(*options_.home_shard_id);
        } else {
          request_home_shard();
        }
      });
}

Result<void> SessionOpener::adopt_cluster_map(const proto::ClusterMap& cluster_map) {
  if (!is_valid(cluster_map)) {
    return make_error(std::errc::protocol_error, "the server sent an invalid cluster map");
  }
  session_.cluster_map = cluster_map;
  if (options_.site_name.empty()) {
    return {};
  }
  const auto site = std::ranges::find(cluster_map.sites(), options_.site_name, &proto::Site::name);
  if (site == cluster_map.sites().end()) {
    return make_error(std::errc::invalid_argument, "the cluster has no site named {:?}",
                      options_.site_name);
  }
  session_.edge_addresses = {site->edge_addresses().begin(), site->edge_addresses().end()};
  return {};
}

void SessionOpener::request_home_shard() {
  session_.link =
      std::make_unique<ShardLink>(runtime_, make_link_options(session_.cluster_map, kRootShardId));
  proto::Message request;
  request.mutable_home_shard_request();
  session_.link->send_request(std::move(request), Channel::kControl,
                              [this](const proto::Message& reply) {
                                if (reply.has_home_shard_reply()) {
                                  open_session(reply.home_shard_reply().shard_id());
                                } else {
                                  handle_refusal(get_reply_error(reply));
                                }
                              });
}

void SessionOpener::open_session(ShardId shard_id) {
  if (std::cmp_greater_equal(shard_id, session_.cluster_map.shards_size())) {
    handle_refusal(
        {std::errc::invalid_argument, fmt::format("home shard_id={} is not below shard_count={}",
                                                  shard_id, session_.cluster_map.shards_size())});
    return;
  }
  ShardLinkOptions link_options = make_link_options(session_.cluster_map, shard_id);
  link_options.bulk_connection_count = kBulkConnectionCount;
  session_.link = std::make_unique<ShardLink>(runtime_, std::move(link_options));
  session_.request_time = runtime_.get_time();

  proto::Message request;
  request.mutable_open_session()->set_client_name(options_.client_name);
  request.mutable_open_session()->set_site_name(options_.site_name);
  session_.link->send_request(std::move(request), Channel::kControl,
                              [this](const proto::Message& reply) {
                                if (reply.session_state().phase() != proto::SESSION_PHASE_ACTIVE) {
                                  handle_refusal(get_reply_error(reply));
                                  return;
                                }
                                session_.session_id = reply.session_state().session_id();
                                session_.credential = reply.session_state().credential();
                                std::exchange(on_opened_, nullptr)(std::move(session_));
                              });
}

void SessionOpener::handle_refusal(const Error& error) {
  if (refusal_ != error.message) {
    refusal_ = error.message;
    spdlog::error("cannot open a session: {}", refusal_);
  }
  session_.link.reset();
  retry_timer_.start_once(kRefusalRetryDelay, [this] { request_cluster_map(); });
  if (on_refused_) {
    on_refused_(error);
  }
}

}  // namespace epochfs
