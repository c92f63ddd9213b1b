#include "client/lease/space_recall_handler.h"

#include <algorithm>
#include <functional>

#include "base/probe.h"
#include "model/limits.h"

namespace epochfs::client {

void SpaceRecallHandler::receive_recall(ShardId shard_id, const proto::SpaceRecall& recall) {
  if (recall.has_granted_total()) {
    session_.grants.return_grant(shard_id, decode_space(recall.granted_total()));
  }
  session_.pipeline.request_flush(session_.pipeline.get_accepted_sequence());
  recalls_.push_back({shard_id, ++recall_count_, recall});
  const size_t previous_release_count = recall_numbers_.size();
  for (const auto& [inode_id, reservation] : session_.cache.get_page_reservations()) {
    // Pages that hold no grant may still occupy the reservation of the file, which a write needs.
    if ((reservation.total_growth.size_bytes != 0 || reservation.held_bytes != 0) &&
        get_shard_id(inode_id) == shard_id && session_.upper_cache != nullptr &&
        recall_numbers_.emplace(inode_id, recall_count_).second) {
      start_release(inode_id);
    }
  }
  // A waiting operation keeps what it has reserved. Otherwise, one that reserves twice could get
  // the same space for each part in turn, and never be refused.
  if (recall_numbers_.size() != previous_release_count) {
    session_.retry_all_operations();
  }
  answer_recalls();
}

void SpaceRecallHandler::add_blocking_request(SharedOutcome request) {
  std::erase_if(blocking_requests_, std::mem_fn(&RequestOutcome::is_finished));
  blocking_requests_.push_back(std::move(request));
  schedule_answers();
}

bool SpaceRecallHandler::is_releasing_pages(ShardId shard_id, uint64_t recall_count) const {
  return std::ranges::any_of(recall_numbers_, [&](const auto& entry) {
    return get_shard_id(entry.first) == shard_id && entry.second <= recall_count;
  });
}

void SpaceRecallHandler::start_release(InodeId inode_id) {
  PageReservation& reservation = *session_.cache.find_inode(inode_id)->page_reservation;
  std::vector<ByteRange> ranges;
  for (const auto& [block_index, growth] : reservation.block_growths) {
    reservation.recalled_indexes.insert(block_index);
    if (const uint64_t offset = block_index * kBlockBytes;
        ranges.empty() || ranges.back().end != offset) {
      ranges.push_back({offset, offset});
    }
    ranges.back().end += kBlockBytes;
  }
  session_.upper_cache->release_page_space(
      inode_id, ranges, lifetime_.guard_callback([this, inode_id](const KeptPages& kept) {
        finish_release(inode_id, kept);
      }));
}

void SpaceRecallHandler::finish_release(InodeId inode_id, const KeptPages& kept) {
  recall_numbers_.erase(inode_id);
  schedule_answers();
  Space& released = released_space_[get_shard_id(inode_id)];
  Inode* inode = session_.cache.find_inode(inode_id);
  if (inode == nullptr || inode->page_reservation == nullptr) {
    return;
  }
  PROBE("client.page_space_released");
  PageReservation& reservation = *inode->page_reservation;
  reservation.release_recalled_blocks(kept);
  const uint64_t held_bytes =
      std::min(reservation.held_bytes,
               reservation.total_growth.get_uncovered_bytes(inode->status.reserved_bytes()) +
                   reservation.unknown_write_bytes);
  released.bytes += reservation.held_bytes - held_bytes;
  session_.grants.set_held_bytes(*inode, held_bytes);
  for (PendingRecall& pending : recalls_) {
    pending.has_stalled_write |=
        kept.is_write_stalled && held_bytes != 0 && pending.shard_id == get_shard_id(inode_id);
  }
}

void SpaceRecallHandler::schedule_answers() {
  if (!recalls_.empty() && !std::exchange(are_answers_scheduled_, true)) {
    session_.context.runtime.post_task(lifetime_.guard_callback([this] {
      are_answers_scheduled_ = false;
      answer_recalls();
    }));
  }
}

void SpaceRecallHandler::answer_recalls() {
  for (auto pending = recalls_.begin(); pending != recalls_.end();) {
    const ShardId shard_id = pending->shard_id;
    if (is_releasing_pages(shard_id, pending->recall_number)) {
      if (!std::ranges::all_of(blocking_requests_, &RequestOutcome::is_finished)) {
        PROBE("client.flush_confirmed_before_release");
        confirm_flush(*pending, /*keeps_grant=*/false);
      }
      ++pending;
      continue;
    }
    if (const auto released = released_space_.extract(shard_id)) {
      session_.retry_all_operations();  // A refused operation may be waiting for that space.
      session_.grants.return_space(shard_id, released.mapped());
    }
    confirm_flush(*pending, pending->has_stalled_write);
    pending = recalls_.erase(pending);
  }
}

void SpaceRecallHandler::confirm_flush(PendingRecall& pending, bool keeps_grant) {
  const Sequence sequence = session_.pipeline.get_accepted_sequence();
  session_.pipeline.request_flush(sequence);
  if (!pending.recall.flush_ids().empty()) {
    proto::ShardRequest request;
    request.mutable_space()->mutable_flush_ids()->Swap(pending.recall.mutable_flush_ids());
    request.mutable_space()->set_keeps_grant(keeps_grant);
    session_.requester.send_request(std::move(request),
                                    {.shard_id = pending.shard_id, .after_sequence = sequence},
                                    [](const Result<proto::ShardReply>&) {});
  }
}

}  // namespace epochfs::client
