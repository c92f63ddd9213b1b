#pragma once

#include <cstdint>
#include <map>
#include <optional>

#include "raft/raft_context.h"

namespace epochfs::raft {

// A leader's side of log replication, for one follower. It probes with empty requests for the last
// matching entry, and then streams entries within ReplicaOptions::window_bytes. A heartbeat names
// the last entry sent, so a lost request causes a rejection and needs no timer. It therefore queues
// behind the entries in flight, and a keepalive that overtakes them prevents an election.
class FollowerProgress {
 public:
  FollowerProgress(RaftContext& context, ServerId follower_id);

  void advance_tick();
  // Forgets what an earlier process of the follower acknowledged: its disk may have changed.
  // A known process replaces the current one only by a reply, because two machines may use one
  // server id. Returns whether `message` is from the current process.
  bool record_sender(const proto::RaftMessage& message);
  // Whether a second process with the follower's id keeps sending, but receives nothing.
  [[nodiscard]] bool has_duplicate() const;
  // Whether another process with an empty disk is about to replace the current one.
  [[nodiscard]] bool has_empty_replacement() const;
  // The follower has not caught up until it answers again.
  void record_disconnection() { is_verified_ = false; }
  void receive_reply(const proto::RaftAppendReply& reply);
  // Queues the next request that is due, with about ReplicaOptions::fragment_bytes of entries at
  // most. A responsive follower receives every new `round` at once.
  void send_request(uint64_t round);
  // Whether an unsent entry fits into the window.
  [[nodiscard]] bool may_send_entry() const;

  // While the follower waits for a snapshot: the lowest index that the snapshot may have.
  [[nodiscard]] std::optional<uint64_t> get_minimum_snapshot_index() const;
  // The running transfer needs only the entries after `index`.
  void set_snapshot_index(uint64_t index) {
    snapshot_index_ = index;
    has_own_store_ = false;
  }
  // While it waits for a snapshot: whether the first chunk would erase any data.
  [[nodiscard]] bool has_own_store() const { return has_own_store_; }
  void finish_snapshot(uint64_t snapshot_index);

  void set_store_health(const proto::StoreHealth& health) { store_health_ = health; }
  // Absent until the follower's current process has reported it, which 0.3.0 never does.
  [[nodiscard]] const std::optional<proto::StoreHealth>& get_store_health() const {
    return store_health_;
  }
  [[nodiscard]] proto::StoreOrigin get_store_origin() const {
    return store_health_ ? store_health_->origin() : proto::STORE_ORIGIN_UNKNOWN;
  }

  // Remembers the durable index. It is confirmed once the same process has answered `round`.
  void begin_confirmation(uint64_t round) {
    confirmation_round_ = round;
    unconfirmed_index_ = durable_index_;
  }
  [[nodiscard]] uint64_t get_confirmed_index() const {
    return acknowledged_round_ >= confirmation_round_ ? unconfirmed_index_ : 0;
  }

  [[nodiscard]] uint64_t get_durable_index() const { return durable_index_; }
  // The follower needs no entry up to this index.
  [[nodiscard]] uint64_t get_replicated_index() const;
  [[nodiscard]] uint64_t get_acknowledged_round() const { return acknowledged_round_; }
  [[nodiscard]] uint64_t get_silent_tick_count() const { return silent_tick_count_; }
  [[nodiscard]] bool is_responsive() const;
  // A new leader counts each follower as responsive at first.
  [[nodiscard]] bool has_answered() const { return process_id_ && is_responsive(); }
  // Whether the leader keeps the entries after get_replicated_index(), within its limit.
  [[nodiscard]] bool needs_log() const;
  [[nodiscard]] bool is_stopping() const { return is_stopping_; }
  [[nodiscard]] bool awaits_repair() const { return awaits_repair_; }
  // Whether the follower answers, is verified, and has synced and applied the entry at `index`.
  [[nodiscard]] bool has_caught_up_to(uint64_t index) const;

 private:
  enum class State : uint8_t { kProbing, kStreaming, kAwaitingSnapshot };

  struct OtherProcess {
    uint64_t age_tick_count = 0;  // Since it was the current process.
    uint64_t silent_tick_count = 0;
    bool has_empty_disk = false;
    bool is_duplicate = false;
  };

  void start_probing(uint64_t previous_index);
  void receive_rejection(const proto::RaftAppendRejection& rejection);
  [[nodiscard]] bool has_data_in_flight() const;
  proto::RaftAppendRequest& add_request(uint64_t round);

  RaftContext& context_;
  const ServerId follower_id_;
  std::optional<uint64_t> process_id_;
  std::map<uint64_t, OtherProcess> other_processes_;  // By process id.
  State state_ = State::kProbing;
  uint64_t attempt_id_ = 0;
  uint64_t sent_index_ = 0;  // The previous index of the next request.
  uint64_t matched_index_ = 0;
  uint64_t durable_index_ = 0;
  uint64_t applied_index_ = 0;
  uint64_t minimum_snapshot_index_ = 0;
  uint64_t snapshot_index_ = 0;
  uint64_t sent_round_ = 0;
  uint64_t acknowledged_round_ = 0;
  uint64_t confirmation_round_ = 0;
  uint64_t unconfirmed_index_ = 0;
  uint64_t silent_tick_count_ = 0;
  std::optional<proto::StoreHealth> store_health_;
  bool has_own_store_ = false;
  bool is_verified_ = false;
  bool is_stopping_ = false;
  bool awaits_repair_ = false;
  bool is_heartbeat_due_ = false;
};

}  // namespace epochfs::raft
