#pragma once

#include <cstdint>
#include <optional>

#include "raft/raft_context.h"

namespace epochfs::raft {

// A follower's side of log replication, for the leader of one term.
class Following {
 public:
  Following(RaftContext& context, ServerId leader_id) : context_(context), leader_id_(leader_id) {}

  [[nodiscard]] ServerId get_leader_id() const { return leader_id_; }

  void receive_request(proto::RaftAppendRequest request);
  void receive_keepalive() { is_reply_due_ = true; }
  // Queues one reply for all requests and syncs since the previous call, if they need one.
  void send_reply(bool is_verified);

 private:
  void reject_request(const proto::RaftAppendRequest& request);
  // Returns false, and halts the member, if the leader contradicts the committed entry at `index`.
  bool check_overwrite(uint64_t index);

  RaftContext& context_;
  const ServerId leader_id_;
  std::optional<uint64_t> matched_index_;
  uint64_t round_ = 0;
  uint64_t reported_durable_index_ = 0;
  bool is_reply_due_ = false;
};

}  // namespace epochfs::raft
