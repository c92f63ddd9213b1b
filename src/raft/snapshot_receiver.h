#pragma once

#include <cstdint>
#include <utility>

#include "raft/raft_context.h"
#include "raft/replicated_store.h"

namespace epochfs::raft {

// Replaces a follower's store with the snapshot that its leader streams.
class SnapshotReceiver {
 public:
  // `on_progress` runs when the store has written a chunk, or has become usable again.
  SnapshotReceiver(RaftContext& context, ReplicatedStore& store, Task on_progress)
      : context_(context), store_(store), on_progress_(std::move(on_progress)) {}

  // `leader_id` leads the current term.
  void receive_chunk(ServerId leader_id, const proto::RaftSnapshotChunk& chunk);

 private:
  enum class State : uint8_t { kFinished, kReceiving, kWriting };
  using TransferKey = std::pair<uint64_t, uint64_t>;  // Term and transfer id.

  void begin_transfer(const proto::RaftSnapshotChunk& chunk);
  void finish_transfer(ServerId leader_id, bool is_suspect_copy);
  void finish_write(ServerId leader_id, State next_state);
  void send_reply(ServerId leader_id);

  RaftContext& context_;
  ReplicatedStore& store_;
  Task on_progress_;
  State state_ = State::kFinished;
  TransferKey transfer_key_;
  LogPosition position_;
  uint64_t next_sequence_ = 0;
};

}  // namespace epochfs::raft
