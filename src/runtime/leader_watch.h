#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "runtime/runtime.h"
#include "runtime/timer.h"

namespace epochfs {

// Finds the successor of a leader whose machine has gone silent, long before the connections to it
// time out. While requests wait and nothing arrives, it asks another member who leads. Unlike a
// short timeout, this never abandons a leader that is merely slow.
class LeaderWatch {
 public:
  struct Handlers {
    // The total from the assumed leader, or std::nullopt if no request waits.
    std::function<std::optional<uint64_t>()> get_received_bytes;
    // The address of another member, or std::nullopt if there is none.
    std::function<std::optional<std::string>()> choose_witness;
    // Returns whether the answer names another leader, to which the owner now turns.
    std::function<bool(const proto::NotLeader&)> follow_hint;
  };

  LeaderWatch(Runtime& runtime, uint32_t shard_id, Handlers handlers)
      : runtime_(runtime), shard_id_(shard_id), handlers_(std::move(handlers)), timer_(runtime) {}

  // Call it for each request. The watch ends by itself when none waits.
  void start_watching();

 private:
  void check_progress();
  void ask_witness();

  Runtime& runtime_;
  const uint32_t shard_id_;
  Handlers handlers_;
  std::optional<uint64_t> received_bytes_;
  int silent_check_count_ = 0;
  std::unique_ptr<Connection> witness_;  // Kept while requests wait, which saves handshakes.
  bool is_answer_awaited_ = false;
  Timer timer_;
};

}  // namespace epochfs
