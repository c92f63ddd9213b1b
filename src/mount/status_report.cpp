#include "mount/status_report.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_join.h>

#include <algorithm>
#include <array>
#include <map>
#include <span>

#include "model/session_phase.h"

namespace epochfs::mount {
namespace {

using nlohmann::json;

const google::protobuf::RepeatedPtrField<proto::ShardStatus>& get_shards(
    const Result<proto::ClusterStatusReply>& cluster) {
  return (cluster ? *cluster : proto::ClusterStatusReply::default_instance()).shards();
}

json encode_paths(const std::vector<std::string>& paths, bool includes_paths) {
  json elements = json::array();
  if (includes_paths) {
    for (const std::string& path : paths) {
      elements.push_back(absl::CEscape(path));
    }
  }
  return elements;
}

json encode_amount(const Space& space) {
  return {{"bytes", space.bytes}, {"inodes", space.inodes}};
}

json encode_session_state(const proto::SessionState& state) {
  return {{"session_id", state.session_id()},
          {"phase", get_phase_name(state)},
          {"committed_sequence", state.committed_sequence()}};
}

// Names the sessions of a cluster status.
class SessionDirectory {
 public:
  explicit SessionDirectory(const Result<proto::ClusterStatusReply>& cluster) {
    for (const proto::ShardStatus& shard : get_shards(cluster)) {
      for (const proto::SessionSummary& session : shard.sessions()) {
        sessions_[session.state().session_id()] = &session;
      }
    }
  }

  [[nodiscard]] json encode_session(SessionId session_id) const {
    const auto element = sessions_.find(session_id);
    const proto::SessionSummary& session =
        element == sessions_.end() ? proto::SessionSummary::default_instance() : *element->second;
    return {{"session_id", session_id},
            {"name", session.client_name()},
            {"site", session.site_name()},
            {"phase", get_phase_name(session.state())}};
  }

 private:
  std::map<SessionId, const proto::SessionSummary*> sessions_;
};

// Those of this session come first, and then the oldest.
json encode_blockers(const client::Inspection& inspection, const SessionDirectory& sessions,
                     SessionId session_id, bool includes_paths) {
  std::vector<proto::Blocker> blockers;
  for (const proto::ShardStatus& shard : get_shards(inspection.cluster)) {
    blockers.insert(blockers.end(), shard.blockers().begin(), shard.blockers().end());
  }
  std::ranges::sort(blockers, std::greater(), [&](const proto::Blocker& blocker) {
    return std::pair(blocker.waiter_session_id() == session_id, blocker.wait_duration_ms());
  });
  json elements = json::array();
  for (const proto::Blocker& blocker : blockers) {
    const auto path = inspection.blocked_paths.find(blocker.inode_id());
    const bool has_path = includes_paths && path != inspection.blocked_paths.end();
    elements.push_back({{"inode_id", blocker.inode_id()},
                        {"path", has_path ? json(absl::CEscape(path->second)) : json()},
                        {"wait_duration_ms", blocker.wait_duration_ms()},
                        {"waiter", sessions.encode_session(blocker.waiter_session_id())},
                        {"holder", sessions.encode_session(blocker.holder_session_id())}});
  }
  return elements;
}

json encode_wait_counts(const std::map<client::WaitReason, uint64_t>& counts) {
  constexpr std::array kNames{"session", "lease", "file_data", "space", "lock", "save", "other"};
  json object = json::object();
  for (const auto& [reason, count] : counts) {
    object[kNames.at(static_cast<size_t>(reason))] = count;
  }
  return object;
}

json encode_path_holders(const std::optional<client::PathHolders>& path,
                         const SessionDirectory& sessions, std::span<const std::string> names) {
  if (!path || names.empty()) {
    return nullptr;
  }
  json writers = json::array();
  json readers = json::array();
  for (const proto::LeaseHolder& holder : path->holders) {
    (holder.is_writer() ? writers : readers)
        .push_back(sessions.encode_session(holder.session_id()));
  }
  const std::string resolved_path = absl::StrJoin(names.first(path->resolved_name_count), "/");
  return {{"path", resolved_path.empty() ? "." : absl::CEscape(resolved_path)},
          {"is_whole_path", path->resolved_name_count == names.size()},
          {"writers", std::move(writers)},
          {"readers", std::move(readers)}};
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
                      {"replica_count", shard.replica_count()},
                      {"is_disk_full", shard.is_disk_full()},
                      {"used", encode_amount(decode_space(shard.used()))},
                      {"granted", encode_amount(decode_space(shard.granted()))}});
  }
  return {{"capacity", encode_amount(decode_space(cluster.capacity()))},
          {"used", encode_amount(used)},
          {"shards", std::move(shards)}};
}

json encode_awaited_servers(const std::vector<client::AwaitedServer>& servers) {
  json elements = json::array();
  for (const client::AwaitedServer& server : servers) {
    elements.push_back({{"server_id", server.server_id},
                        {"address", server.address},
                        {"shard_ids", server.shard_ids},
                        {"is_answering", server.is_answering}});
  }
  return elements;
}

}  // namespace

json encode_discarded_epochs(const client::DiscardedEpochs& discarded, bool includes_paths) {
  const json paths = encode_paths(discarded.paths, includes_paths);
  return {
      {"session_id", discarded.session_id},
      {"first_sequence", discarded.first_sequence},
      {"last_sequence", discarded.last_sequence},
      {"epoch_count", discarded.epoch_count},
      {"reason", discarded.reason},
      {"omitted_path_count", discarded.omitted_path_count + discarded.paths.size() - paths.size()},
      {"paths", paths}};
}

json encode_status(const client::ClientStatus& status, const client::Inspection& inspection,
                   const std::vector<std::string>& path_names, bool includes_paths) {
  const Result<proto::ClusterStatusReply>& cluster = inspection.cluster;
  const SessionDirectory sessions(cluster);
  return {
      {"session",
       {{"session_id", status.session_id},
        {"age_ms", status.session_age_ms},
        {"is_lease_valid", status.is_lease_valid},
        {"is_suspended", status.is_suspended},
        {"connection_error", status.connection_error},
        {"revocation", status.revocation ? json(*status.revocation) : json()},
        {"history_loss", status.history_loss ? json(*status.history_loss) : json()}}},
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
       {{"sent_bytes", status.wan_sent_bytes},
        {"received_bytes", status.wan_received_bytes},
        {"omitted_bytes", status.wan_omitted_bytes},
        {"decoding_error_count", status.decoding_error_count}}},
      {"unused_grant", encode_amount(status.unused_grant)},
      {"blocked_operation_count", status.blocked_operation_count},
      {"wait_counts", encode_wait_counts(inspection.wait_counts)},
      {"blockers", encode_blockers(inspection, sessions, status.session_id, includes_paths)},
      {"unsaved",
       {{"object_count", inspection.unsaved_object_count},
        {"paths", encode_paths(inspection.unsaved_paths, includes_paths)}}},
      {"holders", encode_path_holders(inspection.path_holders, sessions, path_names)},
      {"includes_paths", includes_paths},
      {"discarded",
       status.discarded ? encode_discarded_epochs(*status.discarded, includes_paths) : json()},
      {"previous_session",
       status.previous_session ? encode_session_state(*status.previous_session) : json()},
      {"awaited_servers", encode_awaited_servers(inspection.awaited_servers)},
      {"cluster", cluster ? encode_cluster(*cluster) : json{{"error", cluster.error().message}}},
  };
}

}  // namespace epochfs::mount
