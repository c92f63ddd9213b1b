#include "raft/snapshot_sender.h"

#include <optional>
#include <utility>

#include "base/probe.h"

namespace epochfs {
namespace {

// A chunk is repeated only while heartbeats are answered, so repeats do not queue up behind it.
constexpr uint64_t kChunkTimeoutTicks = 5;
constexpr uint64_t kWriteOverheadBytes = 16;

}  // namespace

void SnapshotSender::advance_tick() {
  for (auto& [follower_id, transfer] : transfers_) {
    ++transfer.elapsed_ticks;
    transfer.tick_bytes = 0;
  }
}

void SnapshotSender::update_transfers(Leadership* leadership) {
  if (leadership == nullptr) {
    transfers_.clear();
    return;
  }
  const auto& followers = leadership->get_followers();
  std::erase_if(transfers_,
                [&](const auto& element) { return !followers.contains(element.first); });
  for (const auto& [follower_id, follower] : followers) {
    update_transfer(follower_id, follower);
  }
}

uint64_t SnapshotSender::get_copied_bytes() const {
  uint64_t size_bytes = 0;
  for (const auto& [follower_id, transfer] : transfers_) {
    size_bytes += transfer.sent_bytes;
  }
  return size_bytes;
}

void SnapshotSender::receive_reply(Leadership& leadership, ServerId follower_id,
                                   const proto::RaftSnapshotReply& reply) {
  const auto found = transfers_.find(follower_id);
  FollowerProgress* follower = leadership.find_follower(follower_id);
  if (follower == nullptr || found == transfers_.end() ||
      found->second.transfer_id != reply.transfer_id()) {
    return;
  }
  Transfer& transfer = found->second;
  if (reply.is_finished()) {
    follower->finish_snapshot(transfer.position.index);
    transfers_.erase(found);
  } else if (reply.next_sequence() == transfer.sequence + 1) {
    ++transfer.sequence;
    transfer.begin_key = transfer.end_key;
    transfer.is_sent = false;
  }
}

void SnapshotSender::update_transfer(ServerId follower_id, const FollowerProgress& follower) {
  const std::optional<uint64_t> minimum_index = follower.get_minimum_snapshot_index();
  const auto found = transfers_.find(follower_id);
  if (!minimum_index || context_.get_applied_position().index < *minimum_index) {
    transfers_.erase(follower_id);
  } else if (found == transfers_.end()) {
    Transfer& transfer = transfers_[follower_id];
    transfer.transfer_id = ++transfer_count_;
    transfer.position = context_.get_applied_position();
    transfer.snapshot = store_.create_snapshot();
    transfer.begin_key = kFirstReplicatedKey;
    send_chunk(follower_id, transfer);
  } else if (!found->second.is_sent) {
    if (!is_throttled(follower_id, found->second)) {
      send_chunk(follower_id, found->second);
    }
  } else if (found->second.elapsed_ticks >= kChunkTimeoutTicks &&
             follower.get_silent_tick_count() <= 1) {
    PROBE("raft.snapshot_chunk_repeated");
    send_chunk(follower_id, found->second);
  }
}

// The log must keep every entry after the snapshot, so a long log ends the throttling.
bool SnapshotSender::is_throttled(ServerId follower_id, const Transfer& transfer) const {
  const ReplicaOptions& options = context_.get_options();
  const RaftLog& log = context_.get_log();
  return !context_.is_voter(follower_id) &&
         transfer.tick_bytes * (std::chrono::seconds(1) / kRaftTickInterval) >=
             options.learner_bytes_per_second &&
         log.get_range_bytes(0, log.get_last_index()) < options.max_log_bytes / 2;
}

void SnapshotSender::send_chunk(ServerId follower_id, Transfer& transfer) {
  proto::RaftSnapshotChunk& chunk = *context_.add_message(follower_id).mutable_snapshot_chunk();
  chunk.set_transfer_id(transfer.transfer_id);
  chunk.set_sequence(transfer.sequence);
  *chunk.mutable_position() = encode_log_position(transfer.position);
  *chunk.mutable_membership() = context_.get_committed_membership();
  proto::WriteBatch& batch = *chunk.mutable_batch();
  uint64_t size_bytes = 0;
  transfer.snapshot->scan_range(transfer.begin_key, {},
                                [&](std::string_view key, std::string_view value) {
                                  proto::KeyValueWrite& write = *batch.add_writes();
                                  write.set_key(std::string(key));
                                  write.set_value(std::string(value));
                                  size_bytes += key.size() + value.size() + kWriteOverheadBytes;
                                  return size_bytes < context_.get_options().fragment_bytes;
                                });
  transfer.end_key =
      batch.writes().empty() ? transfer.begin_key : batch.writes().rbegin()->key() + '\0';
  transfer.elapsed_ticks = 0;
  transfer.tick_bytes += size_bytes;
  transfer.sent_bytes += std::exchange(transfer.is_sent, true) ? 0 : size_bytes;
}

}  // namespace epochfs
