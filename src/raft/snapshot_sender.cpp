#include "raft/snapshot_sender.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/probe.h"
#include "storage/damage_registry.h"

namespace epochfs::raft {
namespace {

// A chunk is repeated only while heartbeats are answered, so repeats do not queue up behind it.
constexpr uint64_t kChunkTimeoutTicks = 5;
constexpr uint64_t kLargeChunksPerWindow = 4;
constexpr uint64_t kMaxWritePauseTicks = 10;
constexpr uint64_t kWaitLogTicks = 50;

// Whether the follower's store may have records that `damage`'s store lacks, and must be kept.
bool may_have_better_store(const FollowerProgress& follower,
                           const storage::DamageRegistry& damage) {
  const std::optional<proto::StoreHealth>& health = follower.get_store_health();
  if (damage.has_damage()) {
    return follower.has_own_store() || !health;
  }
  return storage::needs_reference(damage.get_origin()) && follower.has_own_store() &&
         storage::get_risk_level(follower.get_store_origin()) <
             storage::get_risk_level(damage.get_origin());
}

// Without a reference in the shard, the mark on a copy of a repaired one would never end. A
// store whose origin is still unreported may be one, and an absent member may return with one.
bool is_copy_suspect(const Leadership& leadership, const storage::DamageRegistry& damage) {
  return damage.get_origin() == proto::STORE_ORIGIN_SUSPECT_COPY ||
         (damage.get_origin() == proto::STORE_ORIGIN_OLD_REPAIR &&
          std::ranges::any_of(leadership.get_followers(), [](const auto& element) {
            const FollowerProgress& follower = element.second;
            return (follower.has_own_store() || !follower.has_answered()) &&
                   (!follower.get_store_health() || !follower.get_store_health()->has_origin() ||
                    follower.get_store_origin() == proto::STORE_ORIGIN_LOG);
          }));
}

}  // namespace

void SnapshotSender::advance_tick() {
  for (auto& [follower_id, transfer] : transfers_) {
    ++transfer.elapsed_ticks;
    ++transfer.idle_ticks;
    transfer.tick_bytes = 0;
  }
}

void SnapshotSender::update_transfers(Leadership* leadership) {
  if (leadership == nullptr) {
    transfers_.clear();
    refused_ids_.clear();
    return;
  }
  const auto& followers = leadership->get_followers();
  std::erase_if(transfers_,
                [&](const auto& element) { return !followers.contains(element.first); });
  for (const auto& [follower_id, follower] : followers) {
    update_transfer(*leadership, follower_id, *leadership->find_follower(follower_id));
  }
}

uint64_t SnapshotSender::get_copied_bytes() const {
  uint64_t size_bytes = 0;
  for (const auto& [follower_id, transfer] : transfers_) {
    size_bytes += transfer.sent_bytes;
  }
  return size_bytes;
}

bool SnapshotSender::needs_write_pause() const {
  const RaftLog& log = context_.get_log();
  return std::ranges::any_of(transfers_, [&](const auto& element) {
    const Transfer& transfer = element.second;
    return transfer.is_restarted && transfer.idle_ticks < kMaxWritePauseTicks &&
           log.get_range_bytes(transfer.stream.get_position().index, log.get_last_index()) >
               context_.get_options().max_log_bytes / 4 * 3;
  });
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
    follower->finish_snapshot(transfer.stream.get_position().index);
    transfers_.erase(found);
  } else if (transfer.chunk && reply.next_sequence() == transfer.sequence + 1) {
    ++transfer.sequence;
    transfer.idle_ticks = 0;
    transfer.chunk.reset();
  }
}

void SnapshotSender::update_transfer(const Leadership& leadership, ServerId follower_id,
                                     FollowerProgress& follower) {
  const std::optional<uint64_t> minimum_index = follower.get_minimum_snapshot_index();
  if (!minimum_index || context_.get_applied_position().index < *minimum_index) {
    transfers_.erase(follower_id);
    return;
  }
  auto found = transfers_.find(follower_id);
  const bool was_running = found != transfers_.end();
  if (found != transfers_.end() &&
      found->second.stream.get_position().index < context_.get_log().get_base_position().index) {
    PROBE("raft.snapshot_restarted");
    transfers_.erase(found);
    found = transfers_.end();
  }
  if (found == transfers_.end()) {
    if (!store_.can_create_snapshot()) {
      return;
    }
    if (may_have_better_store(follower, store_.get_damage())) {
      if (follower.get_store_health() && refused_ids_.insert(follower_id).second) {
        spdlog::warn(
            "shard_id={} server_id={}: the replica on server_id={} is too far behind for the log, "
            "and is not overwritten, because its store may have records that this one lacks. See "
            "damage.md",
            context_.get_options().shard_id, context_.get_server_id(), follower_id);
      }
      return;
    }
    found = transfers_
                .emplace(follower_id, Transfer{.transfer_id = ++transfer_count_,
                                               .stream = {context_, store_, on_ready_},
                                               .is_restarted = was_running})
                .first;
  }
  Transfer& transfer = found->second;
  const bool was_read = transfer.chunk.has_value();
  if (!was_read) {
    if (!is_throttled(follower_id, transfer)) {
      read_next_chunk(transfer);
    }
    // A follower of an older release would take a damaged interval for an empty one.
    if (transfer.chunk && transfer.chunk->damaged_interval && !follower.get_store_health()) {
      transfers_.erase(found);
      return;
    }
  }
  if (transfer.chunk && transfer.chunk->batch.writes().empty() && awaits_repair(leadership)) {
    PROBE("raft.snapshot_awaits_repair");
    if (transfer.idle_ticks >= kWaitLogTicks && !std::exchange(transfer.has_logged_wait, true)) {
      spdlog::error(
          "shard_id={} server_id={}: the copy to server_id={} waits for the repair of this store. "
          "Start every server of the shard that is down, or see damage.md",
          context_.get_options().shard_id, context_.get_server_id(), follower_id);
    }
  } else if (transfer.chunk && !was_read) {
    send_chunk(leadership, follower_id, transfer);
  } else if (transfer.chunk && transfer.elapsed_ticks >= kChunkTimeoutTicks &&
             follower.get_silent_tick_count() <= 1) {
    PROBE("raft.snapshot_chunk_repeated");
    send_chunk(leadership, follower_id, transfer);
  }
  follower.set_snapshot_index(transfer.stream.get_position().index);
}

// Whether a peer may still supply this member's damaged keys, or those that release 0.4.0 has
// dropped. A finished copy could form a majority without that peer, whose store would then fall
// behind the log and be erased.
bool SnapshotSender::awaits_repair(const Leadership& leadership) const {
  const storage::DamageRegistry& damage = store_.get_damage();
  const bool has_ended =
      std::ranges::all_of(damage.get_intervals()->list_intervals(),
                          [&](const auto& interval) { return damage.is_unrepairable(interval); });
  if (has_ended && !storage::needs_reference(damage.get_origin())) {
    return false;
  }
  // In two cases the repair does not end although all peers answer.
  bool is_repair_blocked = damage.needs_replacement();
  for (const auto& [peer_id, peer] : leadership.get_followers()) {
    if (!peer.has_answered() && is_present(context_.get_committed_membership(), peer_id) &&
        !context_.get_silence().is_lost(peer_id)) {
      return true;
    }
    is_repair_blocked =
        is_repair_blocked || (peer.get_minimum_snapshot_index() && peer.has_own_store());
  }
  return !has_ended && !is_repair_blocked;
}

// A transfer must be faster than the log grows. A long log ends the throttling and enlarges chunks.
bool SnapshotSender::is_log_long() const {
  const RaftLog& log = context_.get_log();
  return log.get_range_bytes(0, log.get_last_index()) >= context_.get_options().max_log_bytes / 2;
}

bool SnapshotSender::is_throttled(ServerId follower_id, const Transfer& transfer) const {
  return !context_.is_voter(follower_id) && !is_log_long() &&
         transfer.tick_bytes * (std::chrono::seconds(1) / kRaftTickInterval) >=
             context_.get_options().learner_bytes_per_second;
}

void SnapshotSender::read_next_chunk(Transfer& transfer) {
  const ReplicaOptions& options = context_.get_options();
  const uint64_t large_bytes = is_log_long() ? options.window_bytes / kLargeChunksPerWindow : 0;
  transfer.chunk = transfer.stream.read_chunk(std::max(options.fragment_bytes, large_bytes));
  const uint64_t size_bytes = transfer.chunk ? transfer.chunk->batch.ByteSizeLong() : 0;
  transfer.tick_bytes += size_bytes;
  transfer.sent_bytes += size_bytes;
}

void SnapshotSender::send_chunk(const Leadership& leadership, ServerId follower_id,
                                Transfer& transfer) {
  proto::RaftSnapshotChunk& chunk = *context_.add_message(follower_id).mutable_snapshot_chunk();
  chunk.set_transfer_id(transfer.transfer_id);
  chunk.set_sequence(transfer.sequence);
  *chunk.mutable_position() = encode_log_position(transfer.stream.get_position());
  *chunk.mutable_membership() = context_.get_committed_membership();
  chunk.set_is_suspect_copy(is_copy_suspect(leadership, store_.get_damage()));
  *chunk.mutable_batch() = transfer.chunk->batch;
  if (const auto& interval = transfer.chunk->damaged_interval) {
    *chunk.mutable_damaged_interval() = storage::encode_key_interval(*interval);
  }
  transfer.elapsed_ticks = 0;
}

}  // namespace epochfs::raft
