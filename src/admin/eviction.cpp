#include "admin/eviction.h"

#include <deque>
#include <string>
#include <thread>
#include <utility>

#include "model/epoch_encoding.h"
#include "model/fold.h"
#include "proto/message.pb.h"

namespace epochfs::admin {
namespace {

constexpr int kMaxEvictionAttemptCount = 50;
constexpr Duration kEvictionRetryDelay = std::chrono::milliseconds(200);

Result<proto::Message> send_request(AdminConnection& connection, SessionId session_id,
                                    proto::EvictionRequest request) {
  request.set_session_id(session_id);
  proto::Message message;
  const bool is_transfer = request.has_read_after_sequence();
  *message.mutable_eviction_request() = std::move(request);
  const ShardId shard_id = get_shard_id(session_id);
  return is_transfer ? connection.call_shard_while_connected(shard_id, std::move(message))
                     : connection.call_shard(shard_id, std::move(message));
}

}  // namespace

Result<SessionList> list_sessions(AdminConnection& connection) {
  proto::Message request;
  request.mutable_cluster_status_request()->set_include_waiters(true);
  ASSIGN_OR_RETURN(const proto::Message reply, connection.call_shard(kRootShardId, request));
  SessionList list;
  for (const proto::ShardStatus& shard : reply.cluster_status_reply().shards()) {
    list.sessions.insert(list.sessions.end(), shard.sessions().begin(), shard.sessions().end());
    if (!shard.has_leader_server_id()) {
      list.unanswered_shard_ids.push_back(shard.shard_id());
    }
  }
  return list;
}

Result<proto::SessionState> evict_session(AdminConnection& connection, SessionId session_id) {
  proto::EvictionRequest request;
  request.set_evict(true);
  for (int attempt_count = 1;; ++attempt_count) {
    const Result<proto::Message> reply = send_request(connection, session_id, request);
    if (reply) {
      return reply->session_state();
    }
    if (reply.error().code != std::errc::operation_in_progress ||
        attempt_count == kMaxEvictionAttemptCount) {
      return tl::unexpected(reply.error());
    }
    std::this_thread::sleep_for(kEvictionRetryDelay);
  }
}

Result<EvictedEpochs> read_evicted_epochs(AdminConnection& connection,
                                          const proto::SessionState& state) {
  std::deque<std::string> change_sets;
  ChangeSetFolder folder;
  proto::EvictionRequest request;
  request.set_read_after_sequence(state.committed_sequence());
  while (true) {
    ASSIGN_OR_RETURN(const proto::Message message,
                     send_request(connection, state.session_id(), request));
    const proto::EdgeRecoverReply& reply = message.edge_recover_reply();
    if (reply.epochs().empty()) {
      return EvictedEpochs{std::move(folder).take_result(), change_sets.size(),
                           reply.is_complete()};
    }
    for (const proto::EdgeEpoch& epoch : reply.epochs()) {
      proto::ChangeSet change_set;
      std::string buffer;
      const Result<std::string_view> serialized = decode_epoch(epoch.change_set(), buffer);
      if (!serialized || !change_set.ParseFromString(change_sets.emplace_back(*serialized)) ||
          change_set.first_sequence() != request.read_after_sequence() + 1 ||
          change_set.last_sequence() < change_set.first_sequence() ||
          change_set.last_sequence() == UINT64_MAX) {
        return make_error(std::errc::bad_message, "the epoch after sequence={} is malformed",
                          request.read_after_sequence());
      }
      request.set_read_after_sequence(change_set.last_sequence());
      folder.append_change_set(change_sets.back());
    }
  }
}

Result<void> discard_evicted_epochs(AdminConnection& connection, SessionId session_id) {
  proto::EvictionRequest request;
  request.set_discard(true);
  RETURN_IF_ERROR(send_request(connection, session_id, request));
  return {};
}

}  // namespace epochfs::admin
