#include "server/snapshot/snapshot_state.h"

#include <algorithm>
#include <utility>

#include "base/probe.h"
#include "base/serialization.h"
#include "server/message_record.h"

namespace epochfs::server {

SnapshotState::SnapshotState(storage::RecordStore& records)
    : records_(records),
      record_(load_message_record<proto::ShardSnapshotRecord>(
                  records, encode_record_key(RecordPrefix::kSnapshot))
                  .value_or(proto::ShardSnapshotRecord())),
      existing_numbers_(record_.existing_numbers().begin(), record_.existing_numbers().end()) {
  for (const proto::SnapshotUsage& usage : record_.usages()) {
    retained_bytes_[usage.number()] = usage.retained_bytes();
  }
  stored_total_bytes_ = get_total_bytes();
}

SnapshotNumber SnapshotState::find_newest_snapshot(SnapshotNumber max_number) const {
  max_number = std::min(max_number, get_last_number());
  if (max_number > record_.synced_number()) {
    return max_number;
  }
  const auto next = existing_numbers_.upper_bound(max_number);
  return next == existing_numbers_.begin() ? 0 : *std::prev(next);
}

SnapshotNumber SnapshotState::find_deleted_snapshot() const {
  const auto deleted = std::ranges::find_if(
      retained_bytes_, [&](const auto& element) { return !contains_snapshot(element.first); });
  return deleted == retained_bytes_.end() ? 0 : deleted->first;
}

Result<SnapshotView> SnapshotState::open_view(SnapshotNumber number) const {
  if (!contains_snapshot(number)) {
    return make_error(static_cast<std::errc>(ESTALE),
                      "snapshot number={} was deleted, on request or for lack of space", number);
  }
  std::vector<SnapshotNumber> numbers;
  for (auto later = retained_bytes_.lower_bound(number); later != retained_bytes_.end(); ++later) {
    numbers.push_back(later->first);
  }
  return SnapshotView(records_, std::move(numbers));
}

uint64_t SnapshotState::get_total_bytes() const {
  uint64_t total_bytes = get_reserved_bytes() + get_headroom_bytes();
  for (const auto& [number, size_bytes] : retained_bytes_) {
    total_bytes += size_bytes;
  }
  return total_bytes;
}

void SnapshotState::raise_last_number(SnapshotNumber number) {
  if (number > get_last_number()) {
    record_.set_last_number(number);
    is_changed_ = true;
  }
}

void SnapshotState::raise_synced_number(SnapshotNumber number) {
  if (number > record_.synced_number()) {
    record_.set_synced_number(number);
    is_changed_ = true;
  }
}

void SnapshotState::apply_catalog(const proto::SnapshotCatalog& catalog) {
  raise_last_number(catalog.last_number());
  std::set<SnapshotNumber> numbers(existing_numbers_.upper_bound(catalog.last_number()),
                                   existing_numbers_.end());
  bool needs_reservation = catalog.last_number() < get_reserved_number();
  bool needs_headroom = catalog.is_cut_pending() || catalog.last_number() < get_last_number();
  SnapshotNumber newest_droppable_number = 0;
  for (const proto::Snapshot& snapshot : catalog.snapshots()) {
    if (contains_snapshot(snapshot.number())) {
      numbers.insert(snapshot.number());
      needs_reservation |= snapshot.kind() == proto::SNAPSHOT_KIND_NAMED &&
                           snapshot.number() <= get_reserved_number();
      if (snapshot.kind() != proto::SNAPSHOT_KIND_NAMED || snapshot.shard_count() == 0) {
        newest_droppable_number = snapshot.number();
      }
    }
  }
  is_changed_ |= std::exchange(existing_numbers_, numbers) != numbers;
  raise_synced_number(catalog.last_number());
  uint64_t headroom_bytes = get_headroom_bytes();
  if (!needs_reservation && get_reserved_number() != 0) {
    headroom_bytes = std::max(headroom_bytes, std::min(get_reserved_bytes(), kMaxHeadroomBytes));
    set_reservation(0, 0);
  }
  needs_headroom |= newest_droppable_number > get_reserved_number();
  is_changed_ |= needs_headroom != record_.needs_headroom() ||
                 catalog.expendable_number() != get_expendable_number();
  record_.set_needs_headroom(needs_headroom);
  record_.set_expendable_number(catalog.expendable_number());
  set_headroom_bytes(headroom_bytes);
}

void SnapshotState::set_reservation(SnapshotNumber number, uint64_t size_bytes) {
  record_.set_reserved_number(number);
  record_.set_reserved_bytes(size_bytes);
  is_changed_ = true;
}

void SnapshotState::set_headroom_bytes(uint64_t size_bytes) {
  size_bytes = record_.needs_headroom() ? size_bytes : 0;
  is_changed_ |= size_bytes != get_headroom_bytes();
  record_.set_headroom_bytes(size_bytes);
}

bool SnapshotState::add_record(SnapshotNumber number, uint64_t size_bytes, bool is_erasure) {
  is_changed_ = true;
  if (number <= get_reserved_number()) {
    consume_reservation(size_bytes);
  } else if (!is_erasure && size_bytes > get_headroom_bytes()) {
    PROBE("snapshot.dropped_for_space");
    existing_numbers_.erase(existing_numbers_.upper_bound(get_reserved_number()),
                            existing_numbers_.end());
    raise_synced_number(get_last_number());
    return false;
  } else if (!is_erasure) {
    set_headroom_bytes(get_headroom_bytes() - size_bytes);
  }
  retained_bytes_[number] += size_bytes;
  return true;
}

void SnapshotState::move_record(SnapshotNumber source_number, SnapshotNumber target_number,
                                uint64_t size_bytes) {
  is_changed_ = true;
  retained_bytes_.at(source_number) -= size_bytes;
  if (target_number == 0) {
    return;
  }
  retained_bytes_[target_number] += size_bytes;
  if (target_number <= get_reserved_number() && source_number > get_reserved_number()) {
    consume_reservation(size_bytes);
  }
}

void SnapshotState::forget_snapshot(SnapshotNumber number) {
  retained_bytes_.erase(number);
  is_changed_ = true;
}

void SnapshotState::consume_reservation(uint64_t size_bytes) {
  record_.set_reserved_bytes(get_reserved_bytes() - std::min(size_bytes, get_reserved_bytes()));
}

void SnapshotState::store_changes(SpaceLedger& ledger) {
  if (!std::exchange(is_changed_, false)) {
    return;
  }
  record_.mutable_existing_numbers()->Assign(existing_numbers_.begin(), existing_numbers_.end());
  record_.clear_usages();
  for (const auto& [number, size_bytes] : retained_bytes_) {
    proto::SnapshotUsage& usage = *record_.add_usages();
    usage.set_number(number);
    usage.set_retained_bytes(size_bytes);
  }
  records_.put_record(encode_record_key(RecordPrefix::kSnapshot), serialize_message(record_));
  const uint64_t previous_bytes = std::exchange(stored_total_bytes_, get_total_bytes());
  ledger.update_usage({stored_total_bytes_}, {previous_bytes});
}

}  // namespace epochfs::server
