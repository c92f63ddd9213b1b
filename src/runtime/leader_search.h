#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "proto/session.pb.h"
#include "runtime/backoff.h"
#include "runtime/runtime.h"
#include "runtime/timer.h"

namespace epochfs {

struct ShardServers {
  std::vector<std::string> addresses;  // Indexed by server id.
  std::vector<uint32_t> member_ids;    // Tried in this order. Not empty.
  std::vector<uint32_t> fallback_ids;  // Asked for a newer map while no member is the leader.
};

// Decides which server a client or another shard tries as the leader of one shard, and when. The
// owner makes the attempts on its own connections.
//
// It also finds the successor of a leader whose machine has gone silent, long before the
// connections to it time out. While requests wait and nothing arrives, it asks another member who
// leads. Unlike a short timeout, this never abandons a leader that is merely slow.
class LeaderSearch {
 public:
  struct Handlers {
    std::function<ShardServers()> get_servers;
    // Changes whenever the candidate makes progress. std::nullopt if no request waits.
    std::function<std::optional<uint64_t>()> get_received_bytes;
    // The candidate is silent, and the hint names another leader. Must call schedule_attempt.
    std::function<void(const proto::NotLeader&)> on_other_leader;
    Task on_attempt;  // The owner now tries the candidate.
  };

  // The first attempt after a failure is immediate. The later ones back off from `initial_delay`.
  LeaderSearch(Runtime& runtime, uint32_t shard_id, Duration initial_delay, Handlers handlers);

  // The leader, or the destination of the latest or next attempt. At first, the first member.
  [[nodiscard]] uint32_t get_candidate_id() const { return candidate_id_; }
  [[nodiscard]] bool is_attempt_scheduled() const { return attempt_timer_.is_pending(); }

  // Makes `hinted_id` the candidate and returns true if it is a member. Otherwise takes the next
  // one.
  bool schedule_attempt(std::optional<uint32_t> hinted_id);
  // Cancels the scheduled attempt.
  void confirm_leader(uint32_t leader_id);
  void reset_delay() {
    failure_count_ = 0;
    backoff_.reset_delay();
  }
  // Call it for each request. The watch for silence ends by itself when none waits.
  void start_watching();

 private:
  [[nodiscard]] uint32_t choose_next_candidate(const ShardServers& servers);
  [[nodiscard]] uint32_t draw_server(const std::vector<uint32_t>& server_ids);
  void check_progress();
  void ask_witness();
  void handle_witness_reply(const proto::Message& reply);
  void close_witness();

  Runtime& runtime_;
  const uint32_t shard_id_;
  Backoff backoff_;
  Handlers handlers_;
  uint32_t candidate_id_ = 0;
  // Of the member that was last tried without a hint. Hints do not move it, or the search could
  // alternate for ever between a member and the dead leader that it names.
  size_t member_index_ = 0;
  uint32_t failure_count_ = 0;
  Timer attempt_timer_;

  std::optional<uint64_t> received_bytes_;
  int silent_check_count_ = 0;
  std::unique_ptr<Connection> witness_;  // Kept while requests wait, which saves handshakes.
  bool is_answer_awaited_ = false;
  Timer watch_timer_;
};

}  // namespace epochfs
