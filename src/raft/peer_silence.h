#pragma once

#include <cstdint>
#include <map>

#include "model/identifiers.h"

namespace epochfs::raft {

// Tracks which peers have sent no message for some seconds, and which of those an administrator has
// declared lost.
class PeerSilence {
 public:
  void advance_tick() { ++tick_count_; }
  void record_message(ServerId peer_id) {
    message_ticks_[peer_id] = tick_count_;
    declaration_ticks_.erase(peer_id);
  }
  // The declaration expires unless it is repeated, so it cannot outlast a return of the server that
  // this member misses.
  void declare_lost(ServerId peer_id) { declaration_ticks_[peer_id] = tick_count_; }

  [[nodiscard]] bool is_silent(ServerId peer_id) const {
    const auto message = message_ticks_.find(peer_id);
    return tick_count_ - (message == message_ticks_.end() ? 0 : message->second) >= kSilenceTicks;
  }
  // A lost peer is treated like one that answers with an empty disk.
  [[nodiscard]] bool is_lost(ServerId peer_id) const {
    const auto declaration = declaration_ticks_.find(peer_id);
    return declaration != declaration_ticks_.end() &&
           tick_count_ - declaration->second < kDeclarationTicks && is_silent(peer_id);
  }

 private:
  static constexpr uint64_t kSilenceTicks = 20;
  static constexpr uint64_t kDeclarationTicks = 100;

  uint64_t tick_count_ = 0;
  // The value of `tick_count_` at each peer's latest message, and at its latest declaration.
  std::map<ServerId, uint64_t> message_ticks_;
  std::map<ServerId, uint64_t> declaration_ticks_;
};

}  // namespace epochfs::raft
