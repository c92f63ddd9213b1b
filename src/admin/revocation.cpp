#include "admin/revocation.h"

#include <algorithm>
#include <cerrno>
#include <thread>

#include "admin/eviction.h"
#include "model/cluster_map.h"
#include "proto/message.pb.h"

namespace epochfs::admin {
namespace {

constexpr Duration kDistributionTimeout = std::chrono::seconds(30);
constexpr Duration kProbeTimeout = std::chrono::seconds(3);
constexpr Duration kPollInterval = std::chrono::milliseconds(50);
constexpr Duration kSessionPollInterval = std::chrono::milliseconds(200);

// Asks the leader of the root shard, because the map of another server may be outdated.
Result<std::vector<std::string>> list_member_addresses(AdminConnection& connection) {
  proto::Message request;
  request.mutable_membership_request();
  ASSIGN_OR_RETURN(const proto::Message reply, connection.call_shard(kRootShardId, request));
  return list_unremoved_server_addresses(reply.membership_status().cluster_map());
}

// No request renews such a session, so it is active for at most one lease per leader of its shard.
Result<void> wait_for_revoked_sessions(AdminConnection& connection) {
  const auto is_pending = [](const proto::SessionSummary& session) {
    return session.is_revoked() && session.state().phase() == proto::SESSION_PHASE_ACTIVE;
  };
  auto deadline = std::chrono::steady_clock::now() + kDistributionTimeout;
  for (;; std::this_thread::sleep_for(kSessionPollInterval)) {
    ASSIGN_OR_RETURN(const SessionList list, list_sessions(connection));
    if (list.unanswered_shard_ids.empty()) {
      if (std::ranges::none_of(list.sessions, is_pending)) {
        return {};
      }
      deadline = std::chrono::steady_clock::now() + kDistributionTimeout;
    } else if (std::chrono::steady_clock::now() >= deadline) {
      return make_error(std::errc::timed_out,
                        "the revocation is stored, but shard_id={} does not report whether its "
                        "sessions have ended; repeat the command",
                        list.unanswered_shard_ids.front());
    }
  }
}

}  // namespace

Result<void> check_no_server_uses(AdminConnection& connection, uint64_t credential_id) {
  ASSIGN_OR_RETURN(const std::vector<std::string> addresses, list_member_addresses(connection));
  for (const std::string& address : addresses) {
    const Result<ServerCredentialReport> report = connection.query_credentials(address);
    if (!report) {
      return make_error(report.error().code,
                        "server {} may use ID {}; start, upgrade or drain it first: {}", address,
                        credential_id, report.error().message);
    }
    if (report->credential_id == credential_id) {
      return make_error(std::errc::device_or_resource_busy,
                        "server {} uses ID {}; drain it, or restart it with another credential",
                        address, credential_id);
    }
  }
  return {};
}

Result<std::set<uint64_t>> send_revocations(AdminConnection& connection,
                                            const std::set<uint64_t>& credential_ids) {
  proto::Message request;
  request.mutable_revocations()->mutable_credential_ids()->Add(credential_ids.begin(),
                                                               credential_ids.end());
  ASSIGN_OR_RETURN(const proto::Message reply, connection.call_shard(kRootShardId, request));
  const auto& all_ids = reply.revocations().credential_ids();
  return std::set<uint64_t>(all_ids.begin(), all_ids.end());
}

Result<void> wait_for_revocation(AdminConnection& connection, uint64_t credential_id) {
  ASSIGN_OR_RETURN(const std::vector<std::string> addresses, list_member_addresses(connection));
  for (const std::string& address : addresses) {
    const auto deadline = std::chrono::steady_clock::now() + kDistributionTimeout;
    for (;; std::this_thread::sleep_for(kPollInterval)) {
      const Result<ServerCredentialReport> report = connection.query_credentials(address);
      if (report && report->file_error) {
        return make_error(report->file_error->code,
                          "ID {} is revoked, but a restore could undo that. Make the "
                          "--revocation-file of server {} writable, and repeat the command: {}",
                          credential_id, address, report->file_error->message);
      }
      if (!report || std::ranges::count(report->revocations.credential_ids(), credential_id) != 0) {
        break;
      }
      if (std::chrono::steady_clock::now() >= deadline) {
        return make_error(std::errc::timed_out, "server {} has not received the revocation yet",
                          address);
      }
    }
  }
  return wait_for_revoked_sessions(connection);
}

Result<void> repeat_server_revocations(AdminConnection& connection,
                                       const std::set<uint64_t>& credential_ids) {
  Result<void> result;
  std::set<uint64_t> unused_ids;
  for (const uint64_t credential_id : credential_ids) {
    // A restored cluster may have regained a server that was removed after the backup.
    const Result<void> check_result = check_no_server_uses(connection, credential_id);
    if (check_result) {
      unused_ids.insert(credential_id);
      continue;
    }
    result = make_error(check_result.error().code,
                        "the cluster lacks the earlier revocation of ID {} until a repeat of this "
                        "command succeeds: {}",
                        credential_id, check_result.error().message);
    if (check_result.error().code != std::errc::device_or_resource_busy) {
      break;  // An unreachable member fails every further check too.
    }
  }
  if (!unused_ids.empty()) {
    RETURN_IF_ERROR(send_revocations(connection, unused_ids));
    RETURN_IF_ERROR(wait_for_revocation(connection, *unused_ids.begin()));
  }
  return result;
}

std::set<ServerId> find_revoked_servers(AdminConnection& connection,
                                        const std::set<ServerId>& server_ids) {
  std::set<ServerId> revoked_ids;
  // The connection refuses a revoked server only once another one has sent its list.
  for (int pass_index = 0; pass_index < 2; ++pass_index) {
    for (const ServerId server_id : server_ids) {
      const Result<ServerCredentialReport> report = connection.query_credentials(
          connection.get_cluster_map().server_addresses(static_cast<int>(server_id)),
          kProbeTimeout);
      if (!report && report.error().code == static_cast<std::errc>(EKEYREVOKED)) {
        revoked_ids.insert(server_id);
      }
    }
  }
  return revoked_ids;
}

}  // namespace epochfs::admin
