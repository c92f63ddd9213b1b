#pragma once

#include <cstdint>
#include <optional>
#include <random>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "proto/raft.pb.h"
#include "raft/membership.h"
#include "raft/peer_silence.h"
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
  // An absent voter counts again only once its return is committed, which the others must do
  // without it. A majority therefore knows of the return before any decision depends on that voter.
  [[nodiscard]] bool counts_in_quorum(const proto::ShardMembership& membership,
                                      ServerId server_id) const {
    return is_present(membership, server_id) &&
           !contains_server(get_committed_membership().absent_ids(), server_id);
  }
  // Whether the voters for which `predicate(ServerId)` holds are a majority, even without the
  // absent ones. An absent voter may take the place of a lost one, which is as if the lost one had
  // agreed and then lost its disk.
  [[nodiscard]] bool has_quorum(const proto::ShardMembership& membership, auto predicate) const {
    size_t agreeing_count = 0;
    size_t present_count = 0;
    for (const ServerId voter_id : membership.voter_ids()) {
      const bool is_agreeing = predicate(voter_id);
      agreeing_count += is_agreeing ? 1 : 0;
      if ((is_agreeing || silence_.is_lost(voter_id)) && counts_in_quorum(membership, voter_id)) {
        ++present_count;
      }
    }
    return std::min(agreeing_count, present_count) >= get_majority_count(membership);
  }
  // See Replica.
  [[nodiscard]] Result<void> declare_servers_lost(const std::vector<ServerId>& server_ids);
  [[nodiscard]] PeerSilence& get_silence() { return silence_; }
  [[nodiscard]] const PeerSilence& get_silence() const { return silence_; }
  // The silence after which a leader records a voter as absent. Without a value it records none.
  [[nodiscard]] std::optional<Duration> get_absence_delay() const { return absence_delay_; }
  void set_absence_delay(std::optional<Duration> delay) { absence_delay_ = delay; }
  // The placement counts too, because this member's log may be behind.
  [[nodiscard]] bool may_be_member(ServerId server_id) const {
    return is_voter(server_id) || contains_server(get_membership().target_ids(), server_id) ||
           is_hosted_on(options_.placement, server_id);
  }
  // The other voters and learners.
  [[nodiscard]] std::vector<ServerId> list_peer_ids() const;
  [[nodiscard]] const proto::ShardPlacement& get_placement() const { return options_.placement; }
  void set_placement(proto::ShardPlacement placement);
  void set_group_history(GroupHistory history) { options_.history = history; }

  // A stopping member gives up its leadership and does not campaign.
  void begin_shutdown() { is_stopping_ = true; }
  [[nodiscard]] bool is_shutting_down() const { return is_stopping_; }
  // A member whose store has stalled acts like a stopping one until the store continues.
  void set_store_stalled(bool is_stalled) { is_store_stalled_ = is_stalled; }
  // So does one with damage that keeps it from serving. But it campaigns if no other member leads,
  // because repairs need members that have applied the same entries.
  void set_store_impaired(bool is_impaired) { is_store_impaired_ = is_impaired; }
  // The same holds while its server cannot store the cluster map.
  void set_placement_outdated(bool is_outdated) { is_placement_outdated_ = is_outdated; }
  // It also holds while a sync of the log or a flush that writes wait for has stalled.
  void set_sync_stalled(bool is_stalled) { is_sync_stalled_ = is_stalled; }
  [[nodiscard]] bool has_stalled_disk() const { return is_store_stalled_ || is_sync_stalled_; }
  [[nodiscard]] bool may_campaign() const { return !is_stopping_ && !is_store_stalled_; }
  [[nodiscard]] bool is_stopping() const {
    return !may_campaign() || is_store_impaired_ || is_placement_outdated_ || is_sync_stalled_ ||
           !has_usable_store();
  }

  void set_store_origin(proto::StoreOrigin origin) { store_origin_ = origin; }
  [[nodiscard]] proto::StoreOrigin get_store_origin() const { return store_origin_; }

  // Whether the store has damaged keys that a peer may supply, or is a copy that may have some.
  void set_awaits_repair(bool awaits_repair) { awaits_repair_ = awaits_repair; }
  [[nodiscard]] bool awaits_repair() const { return awaits_repair_; }

  // While the store is backlogged, a follower acknowledges no further entry, which bounds its log.
  void set_store_backlogged(bool is_backlogged) { is_store_backlogged_ = is_backlogged; }
  [[nodiscard]] bool is_store_backlogged() const { return is_store_backlogged_; }

  [[nodiscard]] RaftLog& get_log() const { return log_; }
  [[nodiscard]] uint64_t get_term() const { return log_.get_hard_state().term(); }
  [[nodiscard]] uint64_t get_peer_incarnation(ServerId peer_id) const;
  [[nodiscard]] uint64_t get_process_id() const { return process_id_; }
  uint64_t generate_random_number() { return random_(); }

  [[nodiscard]] uint64_t get_commit_index() const { return commit_index_; }
  void raise_commit_index(uint64_t index);

  // A member without a usable store votes, but accepts no entries. Its log may be the only one that
  // can win an election, so it campaigns like an impaired member, to pass that log on.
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
  PeerSilence silence_;
  std::optional<Duration> absence_delay_;
  RaftLog& log_;
  std::mt19937_64 random_;
  const uint64_t process_id_;
  uint64_t commit_index_ = 0;
  std::optional<LogPosition> applied_position_;
  proto::StoreOrigin store_origin_ = proto::STORE_ORIGIN_UNKNOWN;
  bool is_halted_ = false;
  bool is_stopping_ = false;
  bool is_store_stalled_ = false;
  bool is_store_impaired_ = false;
  bool is_sync_stalled_ = false;
  bool is_placement_outdated_ = false;
  bool is_store_backlogged_ = false;
  bool awaits_repair_ = false;
  RaftEffects effects_;
};

}  // namespace epochfs::raft
