#include "server/leases/lease_table.h"

#include <algorithm>
#include <string>
#include <utility>

#include "base/probe.h"
#include "server/leases/lease_key.h"

namespace epochfs::server {
namespace {

using lease::LeaseSegment;

std::string encode_ended_key(SessionId session_id) {
  return encode_record_key(RecordPrefix::kEndedLeases, {session_id});
}

KeyRange intersect_ranges(const KeyRange& first, const KeyRange& second) {
  return {std::max(first.begin, second.begin), std::min(first.end, second.end)};
}

}  // namespace

LeaseTable::LeaseTable(storage::RecordStore& records, const LeaseTableOptions& options)
    : records_(records),
      options_(options),
      segments_(records, options, ended_session_ids_),
      extents_(records) {
  records.scan_range(
      encode_record_key(RecordPrefix::kEndedLeases),
      encode_record_prefix_end(RecordPrefix::kEndedLeases),
      [&](std::string_view key, std::string_view) {
        ended_session_ids_.insert(require_well_formed(decode_record_key_field(key, 0)));
        return true;
      });
  if (segments_.get_end_key() < kAllKeys.end) {
    boundaries_.emplace(records);
  }
}

LeaseMode LeaseTable::get_mode(SessionId session_id, Key key) const {
  if (key < segments_.get_end_key()) {
    return segments_.get_segment(key)->leases.get_mode(session_id, key);
  }
  return boundaries_ ? boundaries_->get_leases().get_mode(session_id, key) : proto::LEASE_MODE_NONE;
}

void LeaseTable::visit_leases(SessionId session_id, const KeyRange& range,
                              lease::ModeVisitor visitor) const {
  LeaseRange pending{.range = {range.begin, range.begin}};
  visit_segments(range, [&](const LeaseSegment& segment, const KeyRange& overlap) {
    segment.visit_leases(session_id, overlap, [&](const KeyRange& run, LeaseMode mode) {
      if (mode != pending.mode && !pending.range.is_empty()) {
        visitor(pending.range, pending.mode);
        pending.range.begin = run.begin;
      }
      pending.range.end = run.end;
      pending.mode = mode;
    });
    return true;
  });
  if (!pending.range.is_empty()) {
    visitor(pending.range, pending.mode);
  }
}

bool LeaseTable::has_conflict(SessionId session_id, const KeyRange& range, LeaseMode mode) const {
  bool is_conflicting = false;
  visit_segments(range, [&](const LeaseSegment& segment, const KeyRange& overlap) {
    is_conflicting = segment.has_conflict(session_id, overlap, mode);
    return !is_conflicting;
  });
  return is_conflicting;
}

void LeaseTable::visit_conflicts(SessionId session_id, const KeyRange& range, LeaseMode mode,
                                 lease::HolderVisitor visitor) const {
  visit_segments(range, [&](const LeaseSegment& segment, const KeyRange& overlap) {
    segment.visit_conflicts(session_id, overlap, mode, visitor);
    return true;
  });
}

bool LeaseTable::has_other_holder(SessionId session_id, Key key) const {
  if (key < segments_.get_end_key()) {
    return segments_.get_segment(key)->leases.has_other_holder(session_id, key);
  }
  return boundaries_ && boundaries_->get_leases().has_other_holder(session_id, key);
}

void LeaseTable::visit_holders(Key key, absl::FunctionRef<void(SessionId)> visitor) const {
  visit_segments(make_key_range(key.inode_id, key.position),
                 [&](const LeaseSegment& segment, const KeyRange&) {
                   segment.visit_holders(key, visitor);
                   return true;
                 });
}

Key LeaseTable::consume_segments(const KeyRange& range, size_t& segment_count) const {
  Key end_key = range.end;
  visit_segments(range, [&](const LeaseSegment&, const KeyRange& overlap) {
    if (overlap.end == range.end || segment_count == 0) {
      end_key = overlap.end;
      return false;
    }
    --segment_count;
    return true;
  });
  return end_key;
}

bool LeaseTable::is_grantable(SessionId session_id, const KeyRange& range, LeaseMode mode,
                              size_t& segment_count) const {
  bool is_possible = true;
  visit_segments(range, [&](const LeaseSegment& segment, const KeyRange& overlap) {
    const size_t crossed_count = overlap.end == range.end ? 0 : 1;
    is_possible =
        crossed_count <= segment_count && !segment.has_conflict(session_id, overlap, mode);
    segment_count -= is_possible ? crossed_count : 0;
    return is_possible;
  });
  return is_possible;
}

void LeaseTable::raise_leases(SessionId session_id, std::span<const LeaseRange> leases) {
  for (const LeaseRange& lease : leases) {
    if (const KeyRange range = intersect_ranges(lease.range, {{}, segments_.get_end_key()});
        !range.is_empty()) {
      extents_.add_range(session_id, range);
    }
  }
  update_leases(session_id, leases, Direction::kRaise, {}, SIZE_MAX);
}

void LeaseTable::lower_leases(SessionId session_id, std::span<const LeaseRange> limits) {
  update_leases(session_id, limits, Direction::kLower, {}, SIZE_MAX);
}

std::optional<Key> LeaseTable::lower_leases_in_step(SessionId session_id,
                                                    std::span<const LeaseRange> limits,
                                                    Key begin_key) {
  return update_leases(session_id, limits, Direction::kLower, begin_key,
                       options_.step_segment_count);
}

void LeaseTable::end_session(SessionId session_id) {
  if (boundaries_) {
    boundaries_->clamp_modes(session_id, kAllKeys, proto::LEASE_MODE_NONE, proto::LEASE_MODE_NONE);
  }
  if (extents_.find_extent(session_id, {})) {
    records_.put_record(encode_ended_key(session_id), {});
    ended_session_ids_.insert(session_id);
    segments_.handle_session_end();
  }
}

void LeaseTable::erase_ended_leases() {
  for (size_t count = 0; count < options_.step_segment_count && has_ended_leases(); ++count) {
    const SessionId session_id = *ended_session_ids_.begin();
    const std::optional<KeyRange> extent = extents_.find_extent(session_id, {});
    if (!extent) {
      records_.erase_record(encode_ended_key(session_id));
      ended_session_ids_.erase(session_id);
      continue;
    }
    // Rounding may have extended the extent beyond the segments.
    Key next_key = extent->end;
    if (extent->begin < segments_.get_end_key()) {
      LeaseSegmentStore::SegmentPointer segment = segments_.get_segment(extent->begin);
      next_key = segment->leases.get_range().end;
      if (segment->is_record_outdated) {
        segments_.write_segment(std::move(segment));
      }
    }
    extents_.shrink_extent(session_id, {next_key, extent->end});
  }
}

void LeaseTable::migrate_leases() {
  const size_t boundary_limit = options_.step_segment_count * options_.segment_run_count;
  for (size_t boundary_count = 0; boundaries_ && boundary_count < boundary_limit;) {
    const LeaseSegment& source = boundaries_->get_leases();
    const Key begin_key = segments_.get_end_key();
    const KeyRange range{begin_key,
                         source.find_end_of_runs(begin_key, options_.segment_run_count * 3 / 4)};
    LeaseSegment segment = source.copy_range(range);
    for (const SessionId session_id : segment.get_session_ids()) {
      if (session_id == lease::kNoSessionId) {
        continue;
      }
      PROBE("leases.migrated");
      segment.visit_leases(session_id, range, [&](const KeyRange& run, LeaseMode mode) {
        ++boundary_count;
        if (mode != proto::LEASE_MODE_NONE) {
          extents_.add_range(session_id, run);
        }
      });
      boundaries_->clamp_modes(session_id, range, proto::LEASE_MODE_NONE, proto::LEASE_MODE_NONE);
    }
    segments_.append_segment(std::move(segment));
    if (range.end == kAllKeys.end) {
      boundaries_.reset();
    }
  }
}

void LeaseTable::visit_segments(
    const KeyRange& range,
    absl::FunctionRef<bool(const LeaseSegment&, const KeyRange&)> visitor) const {
  Key key = range.begin;
  while (key < std::min(range.end, segments_.get_end_key())) {
    const LeaseSegmentStore::SegmentPointer segment = segments_.get_segment(key);
    const Key end_key = std::min(range.end, segment->leases.get_range().end);
    if (!visitor(segment->leases, {std::exchange(key, end_key), end_key})) {
      return;
    }
  }
  if (const KeyRange remainder{key, std::min(range.end, kAllKeys.end)};
      boundaries_ && !remainder.is_empty()) {
    visitor(boundaries_->get_leases(), remainder);
  }
}

std::optional<Key> LeaseTable::update_leases(SessionId session_id,
                                             std::span<const LeaseRange> updates,
                                             Direction direction, Key begin_key,
                                             size_t segment_count) {
  for (Key key = begin_key;;) {
    updates = {std::ranges::upper_bound(updates, key, {},
                                        [](const LeaseRange& update) { return update.range.end; }),
               updates.end()};
    key = updates.empty() ? kAllKeys.end : std::max(key, updates.front().range.begin);
    if (key >= kAllKeys.end) {
      return std::nullopt;
    }
    if (segment_count-- == 0) {
      return key;
    }
    LeaseSegmentStore::SegmentPointer segment =
        key < segments_.get_end_key() ? segments_.get_segment(key) : nullptr;
    const KeyRange window{key, segment ? segment->leases.get_range().end : kAllKeys.end};
    bool is_changed = false;
    for (auto update = updates.begin(); update != updates.end() && update->range.begin < window.end;
         ++update) {
      const KeyRange range = intersect_ranges(update->range, window);
      const auto [minimum, maximum] = direction == Direction::kRaise
                                          ? std::pair(update->mode, proto::LEASE_MODE_EDGE_BACKED)
                                          : std::pair(proto::LEASE_MODE_NONE, update->mode);
      if (segment) {
        is_changed |= segment->leases.clamp_modes(session_id, range, minimum, maximum);
      } else if (boundaries_) {
        boundaries_->clamp_modes(session_id, range, minimum, maximum);
      }
    }
    if (is_changed) {
      segments_.write_segment(std::move(segment));
    }
    const bool may_skip = direction == Direction::kLower && window.end < updates.back().range.end;
    key = may_skip ? skip_unheld_keys(session_id, window.end) : window.end;
  }
}

Key LeaseTable::skip_unheld_keys(SessionId session_id, Key key) const {
  const std::optional<KeyRange> extent = extents_.find_extent(session_id, key);
  const Key end_key = std::max(key, segments_.get_end_key());
  return extent ? std::min(extent->begin, end_key) : end_key;
}

}  // namespace epochfs::server
