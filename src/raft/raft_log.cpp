#include "raft/raft_log.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/probe.h"
#include "base/serialization.h"

namespace epochfs::raft {
namespace {

// Makes the limits in bytes bound the number of small entries too.
constexpr uint64_t kEntryOverheadBytes = 128;

proto::RaftLogRecord parse_record(storage::AppendLog::Position position, std::string_view bytes) {
  proto::RaftLogRecord record;
  CHECK(record.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())),
        "the Raft log record at position={} is malformed", position);
  CHECK(record.format_version() == kRaftFormatVersion,
        "the Raft log has format_version={}, but this program supports only {}",
        record.format_version(), kRaftFormatVersion);
  return record;
}

}  // namespace

RaftLog::RaftLog(storage::AppendLog& records, uint64_t cache_limit_bytes)
    : records_(records), cache_limit_bytes_(cache_limit_bytes) {
  records_.replay_records([this](storage::AppendLog::Position position, std::string_view bytes) {
    replay_record(position, parse_record(position, bytes));
  });
}

void RaftLog::replay_record(storage::AppendLog::Position record_position,
                            proto::RaftLogRecord record) {
  if (record.has_entry()) {
    if (record.index() <= base_.index || record.index() > get_last_index() + 1) {
      // The preceding entries were trimmed. A later record supplies the real base.
      move_base({.index = record.index() - 1}, true);
    }
    discard_entries_after(record.index() - 1);
    add_slot(record_position, std::move(*record.mutable_entry()));
    is_end_lost_ = false;
    return;
  }
  hard_state_ = record.hard_state();
  const LogPosition base = decode_log_position(record.base_position());
  if (record.discards_all_entries() || (record.has_base_position() && base.index >= base_.index)) {
    // The entries that this compaction kept preceded its record.
    is_end_lost_ = !record.discards_all_entries() && base.index > get_last_index();
    move_base(base, record.discards_all_entries() || is_end_lost_);
  }
}

void RaftLog::set_hard_state(proto::RaftHardState hard_state) {
  hard_state_ = std::move(hard_state);
  proto::RaftLogRecord record;
  *record.mutable_hard_state() = hard_state_;
  append_record(record);
}

void RaftLog::set_term_and_vote(uint64_t term, std::optional<uint32_t> voted_for) {
  proto::RaftHardState hard_state = hard_state_;
  hard_state.set_term(term);
  hard_state.clear_voted_for();
  if (voted_for) {
    hard_state.set_voted_for(*voted_for);
  }
  set_hard_state(std::move(hard_state));
}

void RaftLog::mark_incomplete() {
  proto::RaftHardState hard_state = hard_state_;
  hard_state.set_is_complete(false);
  set_hard_state(std::move(hard_state));
}

void RaftLog::mark_entries_lost() {
  hard_state_.set_has_lost_entries(true);
  mark_incomplete();
}

LogPosition RaftLog::get_position(uint64_t index) const {
  return index == base_.index ? base_ : LogPosition{.term = get_slot(index).term, .index = index};
}

bool RaftLog::contains_position(LogPosition position) const {
  return position.index >= base_.index && position.index <= get_last_index() &&
         get_position(position.index) == position;
}

LogPosition RaftLog::find_position_within(LogPosition limit) const {
  const auto end = std::ranges::upper_bound(slots_, limit.term, {}, &Slot::term);
  const uint64_t index = base_.index + static_cast<uint64_t>(end - slots_.begin());
  return get_position(std::clamp(limit.index, base_.index, index));
}

uint64_t RaftLog::get_range_bytes(uint64_t after_index, uint64_t last_index) const {
  return get_end_offset(last_index) - get_end_offset(std::min(after_index, last_index));
}

proto::RaftEntry RaftLog::read_entry(uint64_t index) const {
  const storage::AppendLog::Position position = get_slot(index).record_position;
  const uint64_t later_entry_count = get_last_index() - index;
  if (later_entry_count < cached_entries_.size()) {
    return cached_entries_[cached_entries_.size() - 1 - later_entry_count];
  }
  PROBE("raft.entry_cache_miss");
  const Result<std::string> bytes = records_.read_record(position);
  CHECK(bytes.has_value(), "cannot read the Raft entry at index={}: {}", index,
        bytes.error().message);
  proto::RaftLogRecord record = parse_record(position, *bytes);
  return std::move(*record.mutable_entry());
}

void RaftLog::write_entry(uint64_t index, proto::RaftEntry entry) {
  CHECK(index > base_.index && index <= get_last_index() + 1);
  discard_entries_after(index - 1);
  proto::RaftLogRecord record;
  record.set_index(index);
  *record.mutable_entry() = std::move(entry);
  const storage::AppendLog::Position position = append_record(record);
  add_slot(position, std::move(*record.mutable_entry()));
}

void RaftLog::set_base_position(LogPosition position) {
  proto::RaftLogRecord record;
  *record.mutable_hard_state() = hard_state_;
  *record.mutable_base_position() = encode_log_position(position);
  const bool is_contained = contains_position(position);
  record.set_discards_all_entries(!is_contained || position.index == get_last_index());
  const storage::AppendLog::Position record_position = append_record(record);
  move_base(position, !is_contained);
  trim_position_ = slots_.empty() ? record_position : slots_.front().record_position;
}

void RaftLog::release_cached_entries(uint64_t index) {
  while (!cached_entries_.empty() && get_last_index() - cached_entries_.size() < index) {
    cached_entries_.pop_front();
  }
}

void RaftLog::begin_sync() {
  needs_sync_ = false;
  pending_syncs_.push_back({.index = get_last_index(),
                            .incarnation = hard_state_.incarnation(),
                            .trim_position = trim_position_});
}

void RaftLog::finish_sync() {
  // Trimming waits for the record that repeats the hard state and names the new base.
  if (pending_syncs_.front().trim_position > durable_.trim_position) {
    records_.trim_records(pending_syncs_.front().trim_position);
  }
  durable_ = pending_syncs_.front();
  pending_syncs_.pop_front();
}

const RaftLog::Slot& RaftLog::get_slot(uint64_t index) const {
  CHECK(index > base_.index && index <= get_last_index(), "index={} base_index={} last_index={}",
        index, base_.index, get_last_index());
  return slots_[index - base_.index - 1];
}

uint64_t RaftLog::get_end_offset(uint64_t index) const {
  return index <= base_.index ? base_offset_ : get_slot(index).end_offset;
}

storage::AppendLog::Position RaftLog::append_record(proto::RaftLogRecord& record) {
  record.set_format_version(kRaftFormatVersion);
  needs_sync_ = true;
  return records_.append_record(serialize_message(record));
}

void RaftLog::add_slot(storage::AppendLog::Position record_position, proto::RaftEntry entry) {
  const uint64_t size_bytes = entry.data().size() + kEntryOverheadBytes;
  slots_.push_back({.term = entry.term(),
                    .record_position = record_position,
                    .end_offset = get_end_offset(get_last_index()) + size_bytes,
                    .is_continued = entry.is_continued()});
  if (entry.has_membership()) {
    memberships_[get_last_index()] = entry.membership();
  }
  cached_entries_.push_back(std::move(entry));
  const uint64_t last_index = get_last_index();
  while (get_range_bytes(last_index - cached_entries_.size(), last_index) > cache_limit_bytes_) {
    cached_entries_.pop_front();
  }
}

void RaftLog::discard_entries_after(uint64_t index) {
  if (index == get_last_index()) {
    return;
  }
  while (get_last_index() > index) {
    slots_.pop_back();
    if (!cached_entries_.empty()) {
      cached_entries_.pop_back();
    }
  }
  memberships_.erase(memberships_.upper_bound(index), memberships_.end());
  durable_.index = std::min(durable_.index, index);
  for (SyncPoint& point : pending_syncs_) {
    point.index = std::min(point.index, index);
  }
}

void RaftLog::move_base(LogPosition position, bool discards_all_entries) {
  if (discards_all_entries) {
    discard_entries_after(base_.index);
  } else {
    release_cached_entries(position.index);
    memberships_.erase(memberships_.begin(), memberships_.upper_bound(position.index));
    base_offset_ = get_end_offset(position.index);
    slots_.erase(slots_.begin(),
                 slots_.begin() + static_cast<std::ptrdiff_t>(position.index - base_.index));
  }
  base_ = position;
}

bool is_log_complete(storage::AppendLog& records) {
  const RaftLog log(records, /*cache_limit_bytes=*/0);
  return log.is_end_known() && log.is_base_known() && log.get_hard_state().is_complete();
}

}  // namespace epochfs::raft
