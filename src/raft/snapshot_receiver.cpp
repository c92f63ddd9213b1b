#include "raft/snapshot_receiver.h"

#include <algorithm>

#include "base/probe.h"

namespace epochfs::raft {
namespace {

bool is_valid_chunk(const proto::RaftSnapshotChunk& chunk, uint64_t term) {
  const proto::KeyInterval& damage = chunk.damaged_interval();
  return chunk.position().term() <= term &&
         (!chunk.has_damaged_interval() ||
          (damage.begin() >= kFirstReplicatedKey && damage.begin() < damage.end())) &&
         std::ranges::all_of(chunk.batch().writes(), [](const proto::KeyValueWrite& write) {
           return write.key() >= kFirstReplicatedKey;
         });
}

}  // namespace

void SnapshotReceiver::receive_chunk(ServerId leader_id, const proto::RaftSnapshotChunk& chunk) {
  const TransferKey key(context_.get_term(), chunk.transfer_id());
  if (state_ == State::kWriting || key < transfer_key_ ||
      !is_valid_chunk(chunk, context_.get_term())) {
    return;
  }
  if (key > transfer_key_) {
    transfer_key_ = key;
    begin_transfer(chunk);
  }
  if (state_ == State::kReceiving && chunk.sequence() == next_sequence_ &&
      chunk.position().index() >= position_.index) {
    position_ = decode_log_position(chunk.position());
    context_.adopt_committed_membership(chunk.membership());
    if (chunk.batch().writes().empty()) {
      finish_transfer(leader_id, chunk.is_suspect_copy());
      return;
    }
    state_ = State::kWriting;
    store_.apply_snapshot_chunk(chunk, [this, leader_id] {
      ++next_sequence_;
      finish_write(leader_id, State::kReceiving);
    });
    return;
  }
  send_reply(leader_id);
}

void SnapshotReceiver::begin_transfer(const proto::RaftSnapshotChunk& chunk) {
  const RaftLog& log = context_.get_log();
  position_ = decode_log_position(chunk.position());
  next_sequence_ = 0;
  const uint64_t base_index = log.get_base_position().index;
  // Installing a snapshot that the log does not contain discards the log.
  const bool is_useful = log.contains_position(position_)
                             ? !context_.has_usable_store()
                             : position_.index > std::max(base_index, context_.get_commit_index());
  // A transfer that an earlier process of this member began cannot be resumed.
  if (chunk.sequence() != 0 || !is_useful) {
    state_ = State::kFinished;
    return;
  }
  state_ = State::kReceiving;
  context_.adopt_committed_membership(chunk.membership());
  store_.begin_snapshot();
}

void SnapshotReceiver::finish_transfer(ServerId leader_id, bool is_suspect_copy) {
  state_ = State::kWriting;
  store_.finish_snapshot(position_, is_suspect_copy, [this, leader_id] {
    PROBE("raft.snapshot_installed");
    finish_write(leader_id, State::kFinished);
  });
}

void SnapshotReceiver::finish_write(ServerId leader_id, State next_state) {
  state_ = next_state;
  if (transfer_key_.first == context_.get_term()) {
    send_reply(leader_id);
  }
  on_progress_();
}

void SnapshotReceiver::send_reply(ServerId leader_id) {
  proto::RaftSnapshotReply& reply = *context_.add_message(leader_id).mutable_snapshot_reply();
  reply.set_transfer_id(transfer_key_.second);
  reply.set_next_sequence(next_sequence_);
  reply.set_is_finished(state_ == State::kFinished);
}

}  // namespace epochfs::raft
