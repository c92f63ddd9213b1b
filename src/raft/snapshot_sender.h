#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <utility>

#include "raft/leadership.h"
#include "raft/raft_context.h"
#include "raft/replicated_store.h"
#include "raft/snapshot_stream.h"

namespace epochfs::raft {

// Streams a leader's store to the followers that wait for a snapshot, one chunk at a time. A
// transfer to a learner is throttled, because the group is complete without it.
//
// While the leader's store has damage, no transfer starts that would erase a follower's store.
// Other transfers name the damaged intervals, which the follower then repairs like its own.
class SnapshotSender {
 public:
  // `on_ready` runs when update_transfers may have a further chunk to send.
  SnapshotSender(RaftContext& context, ReplicatedStore& store, Task on_ready)
      : context_(context), store_(store), on_ready_(std::move(on_ready)) {}

  void advance_tick();
  // Starts, repeats and cancels transfers as the followers need. `leadership` is null on a
  // follower.
  void update_transfers(Leadership* leadership);
  // The size of the chunks that the running transfers have sent.
  [[nodiscard]] uint64_t get_copied_bytes() const;
  // Whether the leader must append nothing for now, because the log would outrun a transfer for the
  // second time. A transfer that makes no progress delays nothing.
  [[nodiscard]] bool needs_write_pause() const;
  void receive_reply(Leadership& leadership, ServerId follower_id,
                     const proto::RaftSnapshotReply& reply);

 private:
  struct Transfer {
    uint64_t transfer_id = 0;
    SnapshotStream stream;
    bool is_restarted = false;
    uint64_t idle_ticks = 0;  // Since the last acknowledged chunk.
    uint64_t sent_bytes = 0;
    uint64_t tick_bytes = 0;  // Sent since the last tick.
    // Of the current chunk.
    std::optional<StoreChunk> chunk;  // Absent until it is sent.
    uint64_t sequence = 0;
    uint64_t elapsed_ticks = 0;
    bool has_logged_wait = false;
  };

  void update_transfer(const Leadership& leadership, ServerId follower_id,
                       FollowerProgress& follower);
  [[nodiscard]] bool awaits_repair(const Leadership& leadership) const;
  [[nodiscard]] bool is_log_long() const;
  [[nodiscard]] bool is_throttled(ServerId follower_id, const Transfer& transfer) const;
  void read_next_chunk(Transfer& transfer);
  void send_chunk(const Leadership& leadership, ServerId follower_id, Transfer& transfer);

  RaftContext& context_;
  ReplicatedStore& store_;
  Task on_ready_;
  std::map<ServerId, Transfer> transfers_;
  std::set<ServerId> refused_ids_;  // The followers whose refusal this term has logged.
  uint64_t transfer_count_ = 0;
};

}  // namespace epochfs::raft
