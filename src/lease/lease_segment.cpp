#include "lease/lease_segment.h"

#include <algorithm>
#include <span>
#include <utility>

#include "base/check.h"

namespace epochfs::lease {
namespace {

constexpr std::array kSharedModes = {proto::LEASE_MODE_REFERENCED, proto::LEASE_MODE_SHARED,
                                     proto::LEASE_MODE_PINNED};

// Returns the weakest mode that conflicts with the readable `mode`.
LeaseMode get_conflicting_mode(LeaseMode mode) {
  return is_exclusive(mode) ? proto::LEASE_MODE_SHARED : proto::LEASE_MODE_EXCLUSIVE;
}

}  // namespace

LeaseMode LeaseSegment::Holders::get_mode(size_t slot) const {
  if (is_exclusive(writer_mode) && writer_slot == slot) {
    return writer_mode;
  }
  for (size_t index = 0; index < kSharedModes.size(); ++index) {
    if (slots_by_mode[index].contains(slot)) {
      return kSharedModes[index];
    }
  }
  return proto::LEASE_MODE_NONE;
}

void LeaseSegment::Holders::set_mode(size_t slot, LeaseMode mode) {
  if (is_exclusive(mode)) {
    writer_mode = mode;
    writer_slot = static_cast<uint32_t>(slot);
  } else if (writer_slot == slot) {
    writer_mode = proto::LEASE_MODE_NONE;
    writer_slot = 0;
  }
  for (size_t index = 0; index < kSharedModes.size(); ++index) {
    slots_by_mode[index].set_membership(slot, mode == kSharedModes[index]);
  }
}

bool LeaseSegment::Holders::find_holder(LeaseMode minimum,
                                        absl::FunctionRef<bool(size_t)> predicate) const {
  if (is_exclusive(writer_mode) && predicate(writer_slot)) {
    return true;
  }
  for (size_t index = 0; index < kSharedModes.size(); ++index) {
    if (kSharedModes[index] >= minimum && slots_by_mode[index].find_member(predicate)) {
      return true;
    }
  }
  return false;
}

Result<LeaseSegment> LeaseSegment::decode_record(const proto::LeaseSegmentRecord& record,
                                                 Key end_key) {
  const int run_count = record.inode_id_deltas_size();
  if (run_count == 0 || record.positions_size() != run_count ||
      record.writers_size() != run_count ||
      std::cmp_not_equal(record.word_counts_size(), run_count * kSharedModes.size())) {
    return make_error(std::errc::bad_message,
                      "the fields of a lease segment disagree with run_count={}", run_count);
  }
  Key begin_key{record.inode_id_deltas(0), record.positions(0)};
  LeaseSegment segment({begin_key, end_key});
  segment.session_ids_.assign(record.session_ids().begin(), record.session_ids().end());
  std::span<const uint64_t> words(record.words().data(), record.words_size());
  auto word_count = record.word_counts().begin();
  for (int index = 0; index < run_count; ++index) {
    Holders holders;
    if (const uint32_t writer = record.writers(index); writer != 0) {
      holders.writer_slot = (writer - 1) / 2;
      holders.writer_mode =
          writer % 2 == 1 ? proto::LEASE_MODE_EXCLUSIVE : proto::LEASE_MODE_EDGE_BACKED;
    }
    for (SlotSet& slots : holders.slots_by_mode) {
      if (*word_count > words.size()) {
        return make_error(std::errc::bad_message, "run index={} of a lease segment lacks words",
                          index);
      }
      slots = SlotSet(words.first(*word_count));
      words = words.subspan(*word_count++);
    }
    segment.holders_.append_boundary(begin_key, std::move(holders));
    if (index + 1 < run_count) {
      begin_key = {begin_key.inode_id + record.inode_id_deltas(index + 1),
                   record.positions(index + 1)};
    }
  }
  segment.holders_.append_boundary(end_key, {});
  return segment;
}

void LeaseSegment::encode_record(proto::LeaseSegmentRecord& record) const {
  record.Clear();
  record.mutable_session_ids()->Add(session_ids_.begin(), session_ids_.end());
  InodeId previous_id = 0;
  holders_.visit_runs(range_, [&](const KeyRange& run, const Holders& holders) {
    record.add_inode_id_deltas(run.begin.inode_id - std::exchange(previous_id, run.begin.inode_id));
    record.add_positions(run.begin.position);
    const uint32_t mode_code = holders.writer_mode == proto::LEASE_MODE_EXCLUSIVE ? 1 : 2;
    record.add_writers(is_exclusive(holders.writer_mode) ? (2 * holders.writer_slot) + mode_code
                                                         : 0);
    for (const SlotSet& slots : holders.slots_by_mode) {
      record.add_word_counts(static_cast<uint32_t>(slots.get_words().size()));
      for (const uint64_t word : slots.get_words()) {
        record.add_words(word);
      }
    }
  });
}

uint64_t LeaseSegment::estimate_memory_bytes() const {
  const size_t bit_set_bytes = kSharedModes.size() * session_ids_.size() / 8;
  return sizeof(LeaseSegment) + (session_ids_.size() * sizeof(SessionId)) +
         (get_run_count() * (sizeof(Key) + sizeof(Holders) + bit_set_bytes));
}

LeaseMode LeaseSegment::get_mode(SessionId session_id, Key key) const {
  return holders_.get_value(key).get_mode(find_slot(session_id));
}

void LeaseSegment::visit_leases(SessionId session_id, const KeyRange& range,
                                ModeVisitor visitor) const {
  const size_t slot = find_slot(session_id);
  Key begin_key = range.begin;
  LeaseMode mode = proto::LEASE_MODE_NONE;
  if (slot != kNoSlot) {
    holders_.visit_runs(range, [&](const KeyRange& run, const Holders& holders) {
      const LeaseMode run_mode = holders.get_mode(slot);
      if (run_mode != mode && begin_key < run.begin) {
        visitor({std::exchange(begin_key, run.begin), run.begin}, mode);
      }
      mode = run_mode;
    });
  }
  if (begin_key < range.end) {
    visitor({begin_key, range.end}, mode);
  }
}

bool LeaseSegment::has_conflict(SessionId session_id, const KeyRange& range, LeaseMode mode) const {
  if (!is_readable(mode)) {
    return false;
  }
  bool is_conflicting = false;
  holders_.visit_runs(range, [&](const KeyRange&, const Holders& holders) {
    is_conflicting =
        is_conflicting || holders.find_holder(get_conflicting_mode(mode), [&](size_t slot) {
          return session_ids_[slot] != session_id;
        });
  });
  return is_conflicting;
}

void LeaseSegment::visit_conflicts(SessionId session_id, const KeyRange& range, LeaseMode mode,
                                   HolderVisitor visitor) const {
  if (!is_readable(mode)) {
    return;
  }
  holders_.visit_runs(range, [&](const KeyRange& run, const Holders& holders) {
    holders.find_holder(get_conflicting_mode(mode), [&](size_t slot) {
      if (session_ids_[slot] != session_id) {
        visitor(session_ids_[slot], run);
      }
      return false;
    });
  });
}

bool LeaseSegment::has_other_holder(SessionId session_id, Key key) const {
  return holders_.get_value(key).find_holder(
      proto::LEASE_MODE_REFERENCED, [&](size_t slot) { return session_ids_[slot] != session_id; });
}

void LeaseSegment::visit_holders(Key key, absl::FunctionRef<void(SessionId)> visitor) const {
  holders_.get_value(key).find_holder(proto::LEASE_MODE_REFERENCED, [&](size_t slot) {
    visitor(session_ids_[slot]);
    return false;
  });
}

bool LeaseSegment::clamp_modes(SessionId session_id, const KeyRange& range, LeaseMode minimum,
                               LeaseMode maximum) {
  CHECK(!has_conflict(session_id, range, minimum), "session_id={} inode_id={}", session_id,
        range.begin.inode_id);
  const size_t slot =
      minimum == proto::LEASE_MODE_NONE ? find_slot(session_id) : get_or_add_slot(session_id);
  if (slot == kNoSlot) {
    return false;
  }
  bool is_changed = false;
  holders_.update_runs(range, [&](const KeyRange&, Holders& holders) {
    const LeaseMode old_mode = holders.get_mode(slot);
    if (const LeaseMode mode = std::clamp(old_mode, minimum, maximum); mode != old_mode) {
      holders.set_mode(slot, mode);
      is_changed = true;
    }
  });
  return is_changed;
}

void LeaseSegment::free_unused_slots() {
  SlotSet used_slots;
  holders_.visit_runs(range_, [&](const KeyRange&, const Holders& holders) {
    if (is_exclusive(holders.writer_mode)) {
      used_slots.set_membership(holders.writer_slot, true);
    }
    for (const SlotSet& slots : holders.slots_by_mode) {
      if (!slots.get_words().empty()) {
        used_slots.add_members(slots);
      }
    }
  });
  for (size_t slot = 0; slot < session_ids_.size(); ++slot) {
    if (!used_slots.contains(slot)) {
      session_ids_[slot] = kNoSessionId;
    }
  }
  while (!session_ids_.empty() && session_ids_.back() == kNoSessionId) {
    session_ids_.pop_back();
  }
}

Key LeaseSegment::find_end_of_runs(Key begin_key, size_t run_count) const {
  Key key = begin_key;
  for (size_t count = 0; count < run_count && key < range_.end; ++count) {
    key = holders_.get_run(key).first.end;
  }
  return std::min(key, range_.end);
}

LeaseSegment LeaseSegment::copy_range(const KeyRange& range) const {
  LeaseSegment copy(range);
  copy.session_ids_ = session_ids_;
  holders_.visit_runs(range, [&](const KeyRange& run, const Holders& holders) {
    copy.holders_.append_boundary(run.begin, holders);
  });
  copy.holders_.append_boundary(range.end, {});
  copy.free_unused_slots();
  return copy;
}

void LeaseSegment::append_segment(const LeaseSegment& next) {
  CHECK(range_.end == next.range_.begin);
  range_.end = next.range_.end;
  std::vector<size_t> own_slots;
  own_slots.reserve(next.session_ids_.size());
  for (const SessionId session_id : next.session_ids_) {
    own_slots.push_back(session_id == kNoSessionId ? kNoSlot : get_or_add_slot(session_id));
  }
  next.holders_.visit_runs(next.range_, [&](const KeyRange& run, const Holders& next_holders) {
    Holders holders;
    next_holders.find_holder(proto::LEASE_MODE_REFERENCED, [&](size_t slot) {
      holders.set_mode(own_slots[slot], next_holders.get_mode(slot));
      return false;
    });
    holders_.assign_value(run, holders);
  });
}

size_t LeaseSegment::find_slot(SessionId session_id) const {
  if (last_found_slot_ >= session_ids_.size() || session_ids_[last_found_slot_] != session_id) {
    last_found_slot_ = std::ranges::find(session_ids_, session_id) - session_ids_.begin();
  }
  return last_found_slot_ < session_ids_.size() ? last_found_slot_ : kNoSlot;
}

size_t LeaseSegment::get_or_add_slot(SessionId session_id) {
  size_t slot = find_slot(session_id);
  if (slot == kNoSlot) {
    // The lowest unused slot keeps the sets short.
    slot = std::min(find_slot(kNoSessionId), session_ids_.size());
    session_ids_.resize(std::max(session_ids_.size(), slot + 1));
    session_ids_[slot] = session_id;
  }
  return slot;
}

}  // namespace epochfs::lease
