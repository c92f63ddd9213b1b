#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "raft/raft_context.h"
#include "raft/replicated_store.h"

namespace epochfs::raft {

// Replaces the damaged intervals of a member's store with a peer's records, one chunk at a time.
//
// The peer reads them at a position that this member's log contains. The member applies the writes
// that its log holds after that position to them, and stores the result in order with its batches.
// A repair therefore succeeds as long as each key is intact on some running member.
class StoreRepairer {
 public:
  // `on_ready` must schedule a call of continue_repair.
  StoreRepairer(RaftContext& context, ReplicatedStore& store, Task on_ready)
      : context_(context), store_(store), on_ready_(std::move(on_ready)) {}

  void advance_tick();
  void continue_repair();
  void receive_reply(const proto::RaftRepairReply& reply);
  // Whether the last attempt has failed although a peer may have an intact copy.
  [[nodiscard]] bool is_waiting_for_peer() const { return is_waiting_for_peer_; }

 private:
  // A peer's copy of the start of an interval.
  struct Copy {
    std::string end_key;
    LogPosition position;
    WritesByKey writes;
  };

  struct Attempt {
    storage::KeyInterval interval;
    std::vector<ServerId> peer_ids;   // Those that remain. The last one has been asked.
    std::set<ServerId> deferred_ids;  // Those that are asked again after all others.
    uint64_t request_id = 0;
    uint64_t tick_count = 0;  // Since the request.
    std::optional<Copy> copy;
    bool has_skipped_peer = false;  // One that may have an intact copy soon.
  };

  void start_attempt();
  void send_request();
  void skip_peer(bool may_have_copy);
  void forget_origin();
  void write_copy();

  RaftContext& context_;
  ReplicatedStore& store_;
  Task on_ready_;
  std::optional<Attempt> attempt_;
  std::string next_key_;              // The keys before it have failed in the current round.
  std::set<ServerId> timed_out_ids_;  // Their last request has timed out, so they are asked last.
  uint64_t pause_tick_count_ = 0;
  bool is_waiting_for_peer_ = false;
  bool is_writing_ = false;
};

}  // namespace epochfs::raft
