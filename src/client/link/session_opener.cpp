#include "client/link/session_opener.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "client/link/reply_error.h"
#include "model/cluster_map.h"
#include "model/epoch_encryption.h"
#include "model/map_history.h"
#include "model/restore_plan.h"
#include "runtime/random_bytes.h"

namespace epochfs::client {
namespace {

// One TCP stream does not fill a 1 Gbit/s link at 40 ms.
constexpr size_t kBulkConnectionCount = 3;
constexpr Duration kRefusalRetryDelay = std::chrono::seconds(2);
constexpr Duration kFormatPollInterval = std::chrono::milliseconds(200);

}  // namespace

SessionOpener::SessionOpener(Runtime& runtime, const ClientOptions& options,
                             const proto::ClusterMap& previous_map,
                             std::function<void(OpenedSession)> on_opened,
                             std::function<void(const Error&)> on_refused,
                             std::function<void(const std::string&)> on_history_lost)
    : runtime_(runtime),
      options_(options),
      on_opened_(std::move(on_opened)),
      on_refused_(std::move(on_refused)),
      on_history_lost_(std::move(on_history_lost)),
      server_addresses_(options.server_addresses),
      previous_map_(previous_map),
      retry_timer_(runtime) {
  for (int server_id = 0; server_id < previous_map.server_addresses_size(); ++server_id) {
    const std::string& address = previous_map.server_addresses(server_id);
    if (is_server_active(previous_map, server_id) &&
        std::ranges::count(server_addresses_, address) == 0) {
      server_addresses_.push_back(address);
    }
  }
  request_cluster_map();
}

std::string SessionOpener::get_connection_error() const {
  if (session_.link && !session_.link->get_connection_error().empty()) {
    return session_.link->get_connection_error();
  }
  return refusal_.empty() ? "opening a session" : refusal_;
}

void SessionOpener::request_cluster_map() {
  session_.link = std::make_unique<ShardLink>(runtime_, make_bootstrap_options(server_addresses_));
  session_.link->check_history(on_history_lost_);

  proto::Message request;
  request.mutable_cluster_map_request();
  session_.link->send_request(std::move(request), Channel::kControl,
                              [this](const proto::Message& reply) {
                                if (!reply.has_cluster_map()) {
                                  handle_refusal(get_reply_error(reply));
                                } else if (follows_previous_map(reply.cluster_map())) {
                                  handle_cluster_map(reply.cluster_map());
                                } else {
                                  handle_cluster_map(previous_map_);
                                }
                              });
}

// The address of a removed server may lead to a copy of a backup, or to another file system.
bool SessionOpener::follows_previous_map(const proto::ClusterMap& cluster_map) const {
  return cluster_map.version() >= previous_map_.version() &&
         may_follow_from(cluster_map, previous_map_.version(), get_origin_id(previous_map_));
}

void SessionOpener::handle_cluster_map(const proto::ClusterMap& cluster_map) {
  const Result<void> result = adopt_cluster_map(cluster_map);
  if (!result && result.error().code == std::errc::protocol_error) {
    handle_refusal(result.error());
  } else if (!result ||
             std::cmp_greater_equal(options_.home_shard_id.value_or(0),
                                    cluster_map.shards_size()) ||
             !has_format_version(cluster_map, kLatestFormatVersion)) {
    // A removed server's map lacks later sites and shards. This reply has the leader's map.
    connect_to_shard(kRootShardId, /*bulk_connection_count=*/0);
    request_format_version();
  } else {
    request_home_shard();
  }
}

void SessionOpener::connect_to_shard(ShardId shard_id, size_t bulk_connection_count) {
  ShardLinkOptions link_options = make_link_options(session_.cluster_map, shard_id);
  link_options.bulk_connection_count = bulk_connection_count;
  link_options.bootstrap_addresses = options_.server_addresses;
  session_.link = std::make_unique<ShardLink>(runtime_, std::move(link_options));
  session_.link->check_history(on_history_lost_);
}

Result<void> SessionOpener::adopt_cluster_map(const proto::ClusterMap& cluster_map) {
  if (!is_valid_cluster_map(cluster_map)) {
    return make_error(std::errc::protocol_error, "the server sent an invalid cluster map");
  }
  session_.cluster_map = cluster_map;
  if (options_.site_name.empty()) {
    return {};
  }
  if (find_site(cluster_map, options_.site_name) == nullptr) {
    return make_error(std::errc::invalid_argument, "the cluster has no site named {:?}",
                      options_.site_name);
  }
  return {};
}

// Any shard may receive the session's epochs, and an older release would reject some of them.
void SessionOpener::request_format_version() {
  proto::Message request;
  request.mutable_format_version_request()->set_min_format_version(kLatestFormatVersion);
  session_.link->send_request(std::move(request), Channel::kControl,
                              std::bind_front(&SessionOpener::handle_format_version_reply, this));
}

void SessionOpener::handle_format_version_reply(const proto::Message& reply) {
  const proto::FormatVersionReply& answer = reply.format_version_reply();
  if (reply.failure().error_number() == EINVAL) {
    handle_refusal(
        {std::errc::protocol_not_supported,
         "the leader of shard 0 runs an older release; upgrade all servers before this mount"});
  } else if (!reply.has_format_version_reply()) {
    handle_refusal(get_reply_error(reply));
  } else if (!answer.has_cluster_map()) {
    if (std::exchange(refusal_, answer.wait_reason()) != answer.wait_reason()) {
      spdlog::info("waiting to open a session: {}", refusal_);
    }
    retry_timer_.start_once(kFormatPollInterval, [this] { request_format_version(); });
  } else if (const Result<void> result = adopt_cluster_map(answer.cluster_map()); !result) {
    handle_refusal(result.error());
  } else {
    request_home_shard();
  }
}

void SessionOpener::request_home_shard() {
  if (options_.home_shard_id) {
    open_session(*options_.home_shard_id);
    return;
  }
  connect_to_shard(kRootShardId, /*bulk_connection_count=*/0);
  proto::Message request;
  request.mutable_home_shard_request()->set_shard_count(session_.cluster_map.shards_size());
  request.mutable_home_shard_request()->set_map_origin_id(get_origin_id(session_.cluster_map));
  session_.link->send_request(std::move(request), Channel::kControl,
                              std::bind_front(&SessionOpener::handle_home_shard_reply, this));
}

void SessionOpener::handle_home_shard_reply(const proto::Message& reply) {
  // The first map may be from a server that the cluster excludes.
  const proto::ClusterMap& map = reply.home_shard_reply().cluster_map();
  if (!reply.has_home_shard_reply()) {
    handle_refusal(get_reply_error(reply));
  } else if (have_diverged(map, session_.cluster_map)) {
    handle_cluster_map(map);
  } else {
    session_.root_position = session_.link->get_history_position();
    open_session(reply.home_shard_reply().shard_id());
  }
}

void SessionOpener::open_session(ShardId shard_id) {
  if (std::cmp_greater_equal(shard_id, session_.cluster_map.shards_size())) {
    handle_refusal(
        {std::errc::invalid_argument, fmt::format("home shard_id={} is not below shard_count={}",
                                                  shard_id, session_.cluster_map.shards_size())});
    return;
  }
  runtime_.set_cluster_id(get_cluster_id(session_.cluster_map));
  connect_to_shard(shard_id, kBulkConnectionCount);
  session_.link->set_handlers({.on_newer_map = [this](const proto::ClusterMap& cluster_map) {
    session_.cluster_map = cluster_map;
  }});
  session_.request_time = runtime_.get_time();
  session_.epoch_key = generate_random_bytes(runtime_, kEpochKeyBytes);

  proto::Message request;
  request.mutable_open_session()->set_client_name(options_.client_name);
  request.mutable_open_session()->set_site_name(options_.site_name);
  request.mutable_open_session()->set_epoch_key(session_.epoch_key);
  request.mutable_open_session()->set_max_format_version(kLatestFormatVersion);
  session_.link->send_request(std::move(request), Channel::kControl,
                              std::bind_front(&SessionOpener::handle_open_reply, this));
}

void SessionOpener::handle_open_reply(const proto::Message& reply) {
  const proto::SessionState& state = reply.session_state();
  if (state.phase() != proto::SESSION_PHASE_ACTIVE) {
    handle_refusal(get_reply_error(reply));
    return;
  }
  session_.session_id = state.session_id();
  session_.edge_addresses =
      select_session_edges(session_.cluster_map, options_.site_name, state.session_id());
  session_.credential = state.credential();
  session_.lease_duration = std::chrono::milliseconds(state.lease_duration_ms());
  session_.server_time_ns = state.server_time_ns();
  session_.link->set_handlers({});  // The link outlives this object.
  std::exchange(on_opened_, nullptr)(std::move(session_));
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

}  // namespace epochfs::client
