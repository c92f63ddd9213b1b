#include "fuse/status_report.h"

#include <absl/strings/escaping.h>
#include <fmt/core.h>

#include <map>

#include "config/quantity.h"
#include "model/session_phase.h"

namespace epochfs {
namespace {

using nlohmann::json;

json encode_amount(const Space& space) {
  return {{"bytes", space.bytes}, {"inodes", space.inodes}};
}

json encode_session_state(const proto::SessionState& state) {
  return {{"session_id", state.session_id()},
          {"phase", get_phase_name(state)},
          {"committed_sequence", state.committed_sequence()}};
}

json encode_blockers(const proto::ClusterStatusReply& cluster, SessionId waiter_session_id) {
  std::map<SessionId, proto::SessionSummary> sessions;
  for (const proto::ShardStatus& shard : cluster.shards()) {
    for (const proto::SessionSummary& session : shard.sessions()) {
      sessions[session.state().session_id()] = session;
    }
  }
  json blockers = json::array();
  for (const proto::ShardStatus& shard : cluster.shards()) {
    for (const proto::Blocker& blocker : shard.blockers()) {
      if (blocker.waiter_session_id() == waiter_session_id) {
        const proto::SessionSummary& holder = sessions[blocker.holder_session_id()];
        blockers.push_back({{"inode_id", blocker.inode_id()},
                            {"wait_duration_ms", blocker.wait_duration_ms()},
                            {"holder_session_id", blocker.holder_session_id()},
                            {"holder_name", holder.client_name()},
                            {"holder_site", holder.site_name()},
                            {"holder_phase", get_phase_name(holder.state())}});
      }
    }
  }
  return blockers;
}

json encode_cluster(const proto::ClusterStatusReply& cluster) {
  json shards = json::array();
  Space used;
  for (const proto::ShardStatus& shard : cluster.shards()) {
    used += decode_space(shard.used());
    shards.push_back({{"shard_id", shard.shard_id()},
                      {"leader_server_id",
                       shard.has_leader_server_id() ? json(shard.leader_server_id()) : json()},
                      {"healthy_server_ids", shard.healthy_server_ids()},
                      {"used", encode_amount(decode_space(shard.used()))},
                      {"granted", encode_amount(decode_space(shard.granted()))}});
  }
  return {{"capacity", encode_amount(decode_space(cluster.capacity()))},
          {"used", encode_amount(used)},
          {"shards", std::move(shards)}};
}

uint64_t get_number(const json& object, const char* key) { return object.at(key).get<uint64_t>(); }

std::string get_text(const json& object, const char* key) {
  return object.at(key).get<std::string>();
}

std::string format_size(const json& object, const char* key) {
  return format_size_bytes(get_number(object, key));
}

std::string format_row(std::string_view label, std::string_view text) {
  return fmt::format("{:<10} {}\n", label, text);
}

std::string describe_session(const json& session) {
  const uint64_t session_id = get_number(session, "session_id");
  std::string text = session_id == 0 ? "none; calls wait until one is open"
                     : session.at("is_lease_valid").get<bool>()
                         ? fmt::format("{}, lease valid", session_id)
                         : fmt::format("{}, lease not confirmed; calls wait", session_id);
  if (const std::string error = get_text(session, "connection_error"); !error.empty()) {
    text += fmt::format(" (no answer from the servers: {})", error);
  }
  return text;
}

std::string describe_backlog(const json& backlog) {
  const uint64_t accepted = get_number(backlog, "accepted_sequence");
  const uint64_t saved = get_number(backlog, "saved_sequence");
  const uint64_t committed = get_number(backlog, "committed_sequence");
  if (accepted == committed) {
    return fmt::format("all {} committed in the datacenter", committed);
  }
  return fmt::format(
      "{} unsaved, {} saved on the edges only, {} committed; {} in {} epochs to send",
      accepted - saved, saved - committed, committed, format_size(backlog, "bytes"),
      get_number(backlog, "epoch_count"));
}

std::string describe_edges(const json& edges) {
  if (get_number(edges, "count") == 0) {
    return "none; saves wait for the datacenter";
  }
  return fmt::format("{} of {} connected{}", get_number(edges, "connected_count"),
                     get_number(edges, "count"),
                     edges.at("is_attached").get<bool>() ? "" : "; saves wait for the datacenter");
}

std::string format_cluster(const json& cluster) {
  if (cluster.contains("error")) {
    return format_row("Cluster", "unknown: " + get_text(cluster, "error"));
  }
  std::string text = format_row("Cluster", fmt::format("{} of {} and {} inodes used",
                                                       format_size(cluster.at("used"), "bytes"),
                                                       format_size(cluster.at("capacity"), "bytes"),
                                                       get_number(cluster.at("used"), "inodes")));
  for (const json& shard : cluster.at("shards")) {
    const json& leader = shard.at("leader_server_id");
    text += format_row(fmt::format("  shard {}", get_number(shard, "shard_id")),
                       leader.is_null()
                           ? "no leader answers"
                           : fmt::format("led by server {}, healthy on servers {}", leader.dump(),
                                         shard.at("healthy_server_ids").dump()));
  }
  return text;
}

std::string format_waits(const json& status) {
  std::string text =
      format_row("Waiting", fmt::format("{} calls", get_number(status, "blocked_operation_count")));
  for (const json& blocker : status.at("blockers")) {
    text += format_row(
        "",
        fmt::format("inode {} is held by client {:?} of site {:?} (session {}, {}) since {} ms",
                    get_number(blocker, "inode_id"), get_text(blocker, "holder_name"),
                    get_text(blocker, "holder_site"), get_number(blocker, "holder_session_id"),
                    get_text(blocker, "holder_phase"), get_number(blocker, "wait_duration_ms")));
    if (get_text(blocker, "holder_phase") == "recovering") {
      text +=
          format_row("", fmt::format("Its saved changes may be on the edges of that site. To go "
                                     "on without them: epochfs admin evict --session {}",
                                     get_number(blocker, "holder_session_id")));
    }
  }
  return text;
}

}  // namespace

json encode_discarded_epochs(const DiscardedEpochs& discarded, bool includes_paths) {
  json paths = json::array();
  if (includes_paths) {
    for (const std::string& path : discarded.paths) {
      paths.push_back(absl::CEscape(path));
    }
  }
  return {
      {"session_id", discarded.session_id},
      {"first_sequence", discarded.first_sequence},
      {"last_sequence", discarded.last_sequence},
      {"epoch_count", discarded.epoch_count},
      {"reason", discarded.reason},
      {"omitted_path_count", discarded.omitted_path_count + discarded.paths.size() - paths.size()},
      {"paths", paths}};
}

json encode_status(const ClientStatus& status, const Result<proto::ClusterStatusReply>& cluster,
                   bool includes_paths) {
  return {
      {"session",
       {{"session_id", status.session_id},
        {"is_lease_valid", status.is_lease_valid},
        {"connection_error", status.connection_error}}},
      {"backlog",
       {{"accepted_sequence", status.accepted_sequence},
        {"saved_sequence", status.saved_sequence},
        {"committed_sequence", status.committed_sequence},
        {"epoch_count", status.backlog_epoch_count},
        {"bytes", status.backlog_bytes}}},
      {"edges",
       {{"count", status.edge_count},
        {"connected_count", status.connected_edge_count},
        {"is_attached", status.is_attached_to_edges}}},
      {"leases",
       {{"shared_count", status.shared_lease_count},
        {"exclusive_count", status.exclusive_lease_count},
        {"request_count", status.lease_request_count},
        {"recall_count", status.recall_count}}},
      {"cache",
       {{"object_count", status.cached_object_count},
        {"memory_bytes", status.memory_bytes},
        {"block_request_count", status.block_request_count}}},
      {"prefetch",
       {{"wait_duration_ms", status.prefetch.wait_duration / std::chrono::milliseconds(1)},
        {"object_count", status.prefetch.object_count},
        {"used_object_count", status.prefetch.used_object_count},
        {"data_bytes", status.prefetch.data_bytes},
        {"used_data_bytes", status.prefetch.used_data_bytes}}},
      {"wan",
       {{"sent_bytes", status.wan_sent_bytes}, {"received_bytes", status.wan_received_bytes}}},
      {"unused_grant", encode_amount(status.unused_grant)},
      {"blocked_operation_count", status.blocked_operation_count},
      {"blockers", cluster ? encode_blockers(*cluster, status.session_id) : json::array()},
      {"discarded",
       status.discarded ? encode_discarded_epochs(*status.discarded, includes_paths) : json()},
      {"previous_session",
       status.previous_session ? encode_session_state(*status.previous_session) : json()},
      {"cluster", cluster ? encode_cluster(*cluster) : json{{"error", cluster.error().message}}},
  };
}

std::string format_discarded_epochs(const json& discarded) {
  std::string text = fmt::format(
      "{} epochs (mutations {} to {} of session {}) were discarded: {}\nLost changes to:\n",
      get_number(discarded, "epoch_count"), get_number(discarded, "first_sequence"),
      get_number(discarded, "last_sequence"), get_number(discarded, "session_id"),
      get_text(discarded, "reason"));
  for (const json& path : discarded.at("paths")) {
    text += fmt::format("  {}\n", path.get<std::string>());
  }
  if (const uint64_t count = get_number(discarded, "omitted_path_count"); count != 0) {
    text += fmt::format("  {} paths that are not listed\n", count);
  }
  return text;
}

std::string format_status(const json& status) {
  const json& leases = status.at("leases");
  const json& grant = status.at("unused_grant");
  const json& cache = status.at("cache");
  const json& wan = status.at("wan");
  std::string text = format_row("Session", describe_session(status.at("session")));
  text += format_row("Mutations", describe_backlog(status.at("backlog")));
  text += format_row("Edges", describe_edges(status.at("edges")));
  text += format_row(
      "Leases",
      fmt::format("{} shared, {} exclusive; {} requests and {} recalls",
                  get_number(leases, "shared_count"), get_number(leases, "exclusive_count"),
                  get_number(leases, "request_count"), get_number(leases, "recall_count")));
  text += format_row("Grant", fmt::format("{} and {} inodes unused", format_size(grant, "bytes"),
                                          get_number(grant, "inodes")));
  text +=
      format_row("Cache", fmt::format("{} objects, {} of memory", get_number(cache, "object_count"),
                                      format_size(cache, "memory_bytes")));
  text += format_row("WAN", fmt::format("{} sent, {} received", format_size(wan, "sent_bytes"),
                                        format_size(wan, "received_bytes")));
  text += format_waits(status);
  text += format_cluster(status.at("cluster"));
  if (const json& previous = status.at("previous_session"); !previous.is_null()) {
    text += format_row(
        "Previous", fmt::format("session {} did not shut down; its first {} mutations were saved",
                                get_number(previous, "session_id"),
                                get_number(previous, "committed_sequence")));
  }
  if (const json& discarded = status.at("discarded"); !discarded.is_null()) {
    text += '\n' + format_discarded_epochs(discarded) +
            "Changes fail with EIO until you run `epochfs recover`.\n";
  }
  return text;
}

}  // namespace epochfs
