#pragma once

#include <cstdint>
#include <optional>
#include <random>
#include <string_view>
#include <vector>

#include "proto/raft.pb.h"
#include "raft/membership.h"
#include "raft/raft_log.h"
#include "raft/replica_options.h"

namespace epochfs::raft {

struct OutgoingRaftMessage {
  ServerId destination = 0;
  proto::RaftMessage message;
};

// What the protocol asks its owner to do, besides syncing the log.
struct RaftEffects {
  std::vector<OutgoingRaftMessage> messages;
  // To be sent once everything written to the log so far is durable.
  std::vector<OutgoingRaftMessage> messages_after_sync;
};

// The state that the parts of one member's protocol share.
class RaftContext {
 public:
  RaftContext(ReplicaOptions options, RaftLog& log, uint64_t random_seed);

  [[nodiscard]] const ReplicaOptions& get_options() const { return options_; }
  [[nodiscard]] ServerId get_server_id() const { return options_.server_id; }

  // The latest membership, committed or not. It decides all quorums.
  [[nodiscard]] const proto::ShardMembership& get_membership() const;
  [[nodiscard]] const proto::ShardMembership& get_committed_membership() const;
  [[nodiscard]] bool has_pending_membership() const {
    return get_membership().version() > get_committed_membership().version();
  }
  // Has no effect unless `membership` is newer. The log need not hold it yet.
  void adopt_committed_membership(const proto::ShardMembership& membership);
  [[nodiscard]] bool is_voter(ServerId server_id) const {
    return contains_server(get_membership().voter_ids(), server_id);
  }
  // The placement counts too, because this member's log may be behind.
  [[nodiscard]] bool may_be_member(ServerId server_id) const {
    return is_voter(server_id) || contains_server(get_membership().target_ids(), server_id) ||
           is_hosted_on(options_.placement, server_id);
  }
  // The other voters and learners.
  [[nodiscard]] std::vector<ServerId> list_peer_ids() const;
  [[nodiscard]] const proto::ShardPlacement& get_placement() const { return options_.placement; }
  void set_placement(proto::ShardPlacement placement);

  // A stopping member gives up its leadership and does not campaign.
  void begin_shutdown() { is_stopping_ = true; }
  [[nodiscard]] bool is_stopping() const { return is_stopping_; }

  [[nodiscard]] RaftLog& get_log() const { return log_; }
  [[nodiscard]] uint64_t get_term() const { return log_.get_hard_state().term(); }
  uint64_t generate_random_number() { return random_(); }

  [[nodiscard]] uint64_t get_commit_index() const { return commit_index_; }
  void raise_commit_index(uint64_t index);

  // A member without a usable store votes, but neither accepts entries nor campaigns.
  [[nodiscard]] bool has_usable_store() const { return applied_position_.has_value(); }
  [[nodiscard]] LogPosition get_applied_position() const {
    return applied_position_.value_or(LogPosition{});
  }
  // std::nullopt marks the store as unusable.
  void set_applied_position(std::optional<LogPosition> position);

  // Ends this member's participation until its next start, and leaves its data as it is.
  void halt_member(std::string_view reason);
  [[nodiscard]] bool is_halted() const { return is_halted_; }

  // Each queues a message and returns it, so that the caller can fill in the body.
  proto::RaftMessage& add_message(ServerId destination);
  proto::RaftMessage& add_message_after_sync(ServerId destination);
  [[nodiscard]] RaftEffects take_effects();
  // Fills in the fields that describe the sender at the time of sending.
  void set_sender_fields(proto::RaftMessage& message) const;

 private:
  proto::RaftMessage& add_to_queue(std::vector<OutgoingRaftMessage>& queue,
                                   ServerId destination) const;

  ReplicaOptions options_;
  proto::ShardMembership known_membership_;  // Committed. The log may hold later ones.
  RaftLog& log_;
  std::mt19937_64 random_;
  const uint64_t process_id_;
  uint64_t commit_index_ = 0;
  std::optional<LogPosition> applied_position_;
  bool is_halted_ = false;
  bool is_stopping_ = false;
  RaftEffects effects_;
};

}  // namespace epochfs::raft
