#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <set>
#include <utility>

#include "base/lifetime.h"
#include "server/coordinator/batch_committer.h"
#include "server/coordinator/session_context.h"
#include "server/requester.h"

namespace epochfs::server {

// Relays the ShardRequests of an active session. It holds a request until the watermark reaches its
// `after_sequence`, and a release also while its shard validates a batch, unless that batch admits
// it. A relayed request follows the committed parts on the ordered channel to its shard.
class RequestRelay {
 public:
  using ReleaseObserver = std::function<void(ShardId shard_id, uint64_t generation)>;

  RequestRelay(SessionContext& session, BatchCommitter& committer,
               ReleaseObserver on_release_relayed)
      : session_(session),
        committer_(committer),
        on_release_relayed_(std::move(on_release_relayed)) {}

  void handle_request(proto::ShardRequest request, const Requester& requester);
  // Must be called between batches, or while one is stalled.
  void relay_held_requests();
  [[nodiscard]] bool has_held_requests() const { return !held_keys_.empty(); }
  // Whether a shard is late with its reply to a request that waits for no other session.
  [[nodiscard]] bool is_awaiting_shard() const;
  // Sends `reply` for every unanswered request. The relay must not be used afterwards.
  void answer_all_requests(const proto::Message& reply);

 private:
  struct Request {
    proto::ShardRequest held_request;  // Moved out when it is relayed.
    RequesterGroup requesters;
    std::unique_ptr<PeerCall> call;
    TimePoint relay_time;
  };

  [[nodiscard]] bool must_hold(const proto::ShardRequest& request) const;
  void relay_request(uint64_t request_id);
  void forward_reply(uint64_t request_id, proto::PeerReply reply);

  SessionContext& session_;
  BatchCommitter& committer_;
  ReleaseObserver on_release_relayed_;
  std::map<uint64_t, Request> requests_;               // By request_id.
  std::set<std::pair<Sequence, uint64_t>> held_keys_;  // after_sequence and request_id.
  uint64_t held_bytes_ = 0;
  // The relay_time and request_id of each request that its shard answers without waiting.
  std::set<std::pair<TimePoint, uint64_t>> immediate_keys_;
  Lifetime lifetime_;
};

}  // namespace epochfs::server
