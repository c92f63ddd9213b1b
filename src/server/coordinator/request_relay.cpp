#include "server/coordinator/request_relay.h"

#include "base/probe.h"
#include "model/session_timing.h"

namespace epochfs::server {
namespace {

constexpr size_t kMaxRequestCount = 65536;
constexpr uint64_t kMaxHeldBytes = 64 * kMiB;

}  // namespace

void RequestRelay::handle_request(proto::ShardRequest request, const Requester& requester) {
  const int shard_count = session_.leader.get_cluster_map().shards_size();
  if (std::cmp_greater_equal(request.shard_id(), shard_count) ||
      request.body_case() == proto::ShardRequest::BODY_NOT_SET) {
    const Error error{
        std::errc::invalid_argument,
        fmt::format("shard request has no body, or shard_id={} is not below shard_count={}",
                    request.shard_id(), shard_count)};
    send_reply_after_commit(session_.leader, requester, make_failure_reply(error));
    return;
  }
  const uint64_t request_id = requester.get_request_id();
  if (const auto existing = requests_.find(request_id); existing != requests_.end()) {
    PROBE("coordinator.request_repeated");
    existing->second.requesters.add_requester(requester);
    return;
  }
  const bool is_held = must_hold(request);
  if (requests_.size() >= kMaxRequestCount || (is_held && held_bytes_ > kMaxHeldBytes)) {
    PROBE("coordinator.relay_full");
    requester.close_connection();
    return;
  }
  Request& added = requests_[request_id];
  added.held_request = std::move(request);
  added.requesters.add_requester(requester);
  if (is_held) {
    PROBE("coordinator.request_held");
    held_keys_.emplace(added.held_request.after_sequence(), request_id);
    held_bytes_ += added.held_request.ByteSizeLong();
  } else {
    relay_request(request_id);
  }
}

void RequestRelay::relay_held_requests() {
  for (auto key = held_keys_.begin();
       key != held_keys_.end() && key->first <= session_.get_committed_sequence();) {
    const uint64_t request_id = key->second;
    if (must_hold(requests_.at(request_id).held_request)) {
      ++key;
      continue;
    }
    key = held_keys_.erase(key);
    held_bytes_ -= requests_.at(request_id).held_request.ByteSizeLong();
    relay_request(request_id);
  }
}

void RequestRelay::answer_all_requests(const proto::Message& reply) {
  for (auto& [request_id, request] : requests_) {
    send_reply_after_commit(session_.leader, std::move(request.requesters), reply);
  }
}

bool RequestRelay::is_awaiting_shard() const {
  return !immediate_keys_.empty() &&
         session_.leader.get_runtime().get_time() - immediate_keys_.begin()->first >=
             get_renewal_interval(session_.get_lease_duration());
}

bool RequestRelay::must_hold(const proto::ShardRequest& request) const {
  return request.after_sequence() > session_.get_committed_sequence() ||
         (request.has_release() && committer_.depends_on_leases(request.shard_id()) &&
          !committer_.admits_release(request.shard_id(), request.release().generation()));
}

void RequestRelay::relay_request(uint64_t request_id) {
  Request& request = requests_.at(request_id);
  const ShardId shard_id = request.held_request.shard_id();
  if (request.held_request.has_release()) {
    if (committer_.depends_on_leases(shard_id)) {
      committer_.invalidate_checks();
    }
    on_release_relayed_(shard_id, request.held_request.release().generation());
  }
  // The path check of a restricted session may recall leases.
  if (request.held_request.has_relinquish() ||
      (request.held_request.has_read_blocks() && session_.record.credential().may_act_as_root())) {
    request.relay_time = session_.leader.get_runtime().get_time();
    immediate_keys_.emplace(request.relay_time, request_id);
  }
  proto::PeerRequest peer_request;
  proto::RelayedRequest& relayed = *peer_request.mutable_relayed();
  *relayed.mutable_request() = std::move(request.held_request);
  relayed.set_client_request_id(request_id);
  *relayed.mutable_credential() = session_.record.credential();
  auto on_reply =
      lifetime_.guard_callback(std::bind_front(&RequestRelay::forward_reply, this, request_id));
  if (shard_id != session_.leader.get_shard_id()) {
    request.call = session_.leader.call_shard(shard_id, std::move(peer_request), on_reply);
    return;
  }
  // The home shard usually sees the request at once, so that its reply shares a commit with the
  // batch.
  session_.leader.get_participant_queue().run_in_order(
      session_.get_session_id(),
      [&leader = session_.leader, &participant = session_.home_participant,
       relayed = std::move(relayed), on_reply] {
        participant.handle_relayed_request(relayed, [&leader, on_reply](proto::PeerReply reply) {
          leader.run_after_commit([on_reply = on_reply, reply = std::move(reply)]() mutable {
            on_reply(std::move(reply));
          });
        });
      });
}

void RequestRelay::forward_reply(uint64_t request_id, proto::PeerReply reply) {
  proto::Message message;
  if (reply.has_failure()) {
    *message.mutable_failure() = std::move(*reply.mutable_failure());
  } else {
    *message.mutable_shard_reply() = std::move(*reply.mutable_shard());
  }
  if (const auto request = requests_.extract(request_id)) {
    immediate_keys_.erase({request.mapped().relay_time, request_id});
    request.mapped().requesters.send_reply(std::move(message));
  }
}

}  // namespace epochfs::server
