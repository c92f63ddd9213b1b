#include "mount/status_text.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>
#include <vector>

#include "client/link/replica_survey.h"
#include "config/quantity.h"

namespace epochfs::mount {
namespace {

using nlohmann::json;

constexpr size_t kMaxListedCount = 10;

uint64_t get_number(const json& object, const char* key) { return object.at(key).get<uint64_t>(); }

std::string get_text(const json& object, const char* key) {
  return object.at(key).get<std::string>();
}

std::string format_size(const json& object, const char* key) {
  return config::format_size_bytes(get_number(object, key));
}

std::string describe_job(const json& job) {
  return fmt::format("{} {}: {}", get_text(job, "command"), get_text(job, "path"),
                     job.at("is_finished").get<bool>()
                         ? fmt::format("{} entries that user {} may not delete are kept in {}",
                                       get_number(job, "kept_count"), get_number(job, "user_id"),
                                       get_text(job, "kept_path"))
                         : fmt::format("{} paths so far", get_number(job, "object_count")));
}

std::string format_row(std::string_view label, std::string_view text) {
  return fmt::format("{:<10} {}\n", label, text);
}

std::string describe_session(const json& session) {
  if (const json loss = session.value("history_loss", json()); !loss.is_null()) {
    return "none; every call fails with EIO: " + loss.get<std::string>();
  }
  if (const json revocation = session.value("revocation", json()); !revocation.is_null()) {
    return "none; every call fails with EACCES: " + revocation.get<std::string>();
  }
  const uint64_t session_id = get_number(session, "session_id");
  if (session.value("is_suspended", false)) {
    return "none; the mount is suspended until its next call or `epochfs resume`";
  }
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

std::string describe_shard(const json& shard) {
  const json& leader = shard.at("leader_server_id");
  if (leader.is_null()) {
    return "no leader answers; calls that need it wait, and its space is not counted";
  }
  const json& healthy_ids = shard.at("healthy_server_ids");
  std::string text =
      fmt::format("led by server {}, healthy on servers {}", leader.dump(), healthy_ids.dump());
  if (const uint64_t count = get_number(shard, "replica_count"); healthy_ids.size() < count) {
    text += fmt::format(", only {} of {}", healthy_ids.size(), count);
  }
  return shard.at("is_disk_full").get<bool>() ? text + "; the disk of a server is full" : text;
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
    text +=
        format_row(fmt::format("  shard {}", get_number(shard, "shard_id")), describe_shard(shard));
  }
  return text;
}

std::string format_unsaved(const json& unsaved) {
  const uint64_t object_count = get_number(unsaved, "object_count");
  if (object_count == 0) {
    return {};
  }
  std::string text = format_row(
      "Unsaved", fmt::format("a crash of this mount would lose changes to {} files or directories",
                             object_count));
  for (const json& path : unsaved.at("paths")) {
    text += format_row("", fmt::format("\"{}\"", path.get<std::string>()));
  }
  return text;
}

std::string describe_client(const json& client, const json& status) {
  const uint64_t session_id = get_number(client, "session_id");
  if (session_id == get_number(status.at("session"), "session_id")) {
    return "this mount";
  }
  const std::string site_name = get_text(client, "site");
  return fmt::format("client {:?}{} (session {}, {})", get_text(client, "name"),
                     site_name.empty() ? "" : fmt::format(" of site {:?}", site_name), session_id,
                     get_text(client, "phase"));
}

std::string describe_wait_counts(const json& counts) {
  const std::map<std::string, std::string> descriptions{
      {"session", "a session with the servers"},
      {"lease", "a lease"},
      {"file_data", "file data"},
      {"space", "a grant of space"},
      {"lock", "a file lock"},
      {"save", "a save or a flush"},
      {"other", "the backlog to shrink, or another reply"}};
  std::vector<std::string> parts;
  for (const auto& [reason, count] : counts.items()) {
    const auto description = descriptions.find(reason);
    parts.push_back(fmt::format("{} calls for {}", count.dump(),
                                description == descriptions.end() ? reason : description->second));
  }
  return parts.empty() ? "no call" : fmt::to_string(fmt::join(parts, ", "));
}

std::string describe_blocker(const json& blocker, const json& status) {
  return fmt::format(
      "{} waits for {} to release {}, for {:.1f} s so far",
      describe_client(blocker.at("waiter"), status), describe_client(blocker.at("holder"), status),
      blocker.at("path").is_null() ? fmt::format("inode {}", get_number(blocker, "inode_id"))
                                   : fmt::format("\"{}\"", get_text(blocker, "path")),
      blocker.at("wait_duration_ms").get<double>() / 1000);
}

std::string format_waits(const json& status) {
  std::string text = format_row("Waiting", describe_wait_counts(status.at("wait_counts")));
  const json& blockers = status.at("blockers");
  std::set<uint64_t> recovering_session_ids;
  for (size_t index = 0; index < std::min(blockers.size(), kMaxListedCount); ++index) {
    text += format_row("", describe_blocker(blockers[index], status));
    if (const json& holder = blockers[index].at("holder");
        get_text(holder, "phase") == "recovering") {
      recovering_session_ids.insert(get_number(holder, "session_id"));
    }
  }
  if (blockers.size() > kMaxListedCount) {
    text += format_row("", fmt::format("{} further waits", blockers.size() - kMaxListedCount));
  }
  for (const uint64_t session_id : recovering_session_ids) {
    text += format_row(
        "", fmt::format("Saved changes of session {0} may be on the edges of its site. To go "
                        "on without them: epochfs admin evict --session {0}",
                        session_id));
  }
  return text;
}

std::string format_holders(const json& status) {
  const json& holders = status.at("holders");
  if (holders.is_null()) {
    return {};
  }
  const bool is_written = !holders.at("writers").empty();
  const json& clients = holders.at(is_written ? "writers" : "readers");
  std::vector<std::string> parts;
  for (size_t index = 0; index < std::min(clients.size(), kMaxListedCount); ++index) {
    parts.push_back(describe_client(clients[index], status));
  }
  if (clients.size() > kMaxListedCount) {
    parts.push_back(fmt::format("{} more", clients.size() - kMaxListedCount));
  }
  return format_row(
      "Path",
      fmt::format("\"{}\"{} is {}{}", get_text(holders, "path"),
                  holders.at("is_whole_path").get<bool>() ? "" : ", the deepest known ancestor,",
                  is_written        ? "held for writing by "
                  : clients.empty() ? "held by no client"
                                    : "cached by ",
                  fmt::join(parts, ", ")));
}

}  // namespace

std::string format_discarded_epochs(const json& discarded) {
  const uint64_t epoch_count = get_number(discarded, "epoch_count");
  const std::string subject =
      epoch_count == 0 ? "Stores to shared mappings"
                       : fmt::format("{} epochs (mutations {} to {} of session {})", epoch_count,
                                     get_number(discarded, "first_sequence"),
                                     get_number(discarded, "last_sequence"),
                                     get_number(discarded, "session_id"));
  std::string text = fmt::format("{} were discarded: {}\nLost changes to:\n", subject,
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
  text += format_unsaved(status.at("unsaved"));
  if (!status.at("session").value("is_suspended", false)) {
    text += format_row("Edges", describe_edges(status.at("edges")));
  }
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
  if (const json kernel = status.value("kernel", json::object()); kernel.contains("transport")) {
    text += format_row("Transport", get_text(kernel, "transport"));
  }
  text += format_waits(status);
  text += format_holders(status);
  if (!status.at("includes_paths").get<bool>()) {
    text += format_row("Path", "only root and the credential's user see paths");
  }
  for (const json& job : status.value("jobs", json::array())) {
    text += format_row("Job", describe_job(job));
  }
  text += format_cluster(status.at("cluster"));
  for (const json& server : status.value("awaited_servers", json::array())) {
    text += format_row("Outage", client::advise_on_awaited_server(
                                     {.server_id = server.at("server_id"),
                                      .address = server.at("address"),
                                      .shard_ids = server.at("shard_ids"),
                                      .is_answering = server.value("is_answering", false)}));
  }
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

}  // namespace epochfs::mount
