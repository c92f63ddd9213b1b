#include "lease/lease_interval_table.h"

#include <algorithm>

#include "base/check.h"

namespace epochfs::lease {

void LeaseIntervalTable::raise_lease(SessionId session_id, const KeyRange& range, LeaseMode mode) {
  CHECK(!has_conflict(session_id, range, mode), "session_id={} inode_id={}", session_id,
        range.begin.inode_id);
  clamp_modes(session_id, range, mode, proto::LEASE_MODE_EDGE_BACKED);
}

void LeaseIntervalTable::lower_lease(SessionId session_id, const KeyRange& range, LeaseMode limit) {
  clamp_modes(session_id, range, proto::LEASE_MODE_NONE, limit);
}

const RangeMap<LeaseMode>& LeaseIntervalTable::get_leases(SessionId session_id) const {
  const auto session = sessions_.find(session_id);
  return session == sessions_.end() ? no_leases_ : session->second.leases;
}

bool LeaseIntervalTable::has_conflict(SessionId session_id, const KeyRange& range,
                                      LeaseMode mode) const {
  if (!is_readable(mode)) {
    return false;
  }
  bool is_conflicting = false;
  holders_.visit_runs(range, [&](const KeyRange&, const Holders& holders) {
    is_conflicting = is_conflicting ||
                     (holders.writer_id != 0 && holders.writer_id != session_id) ||
                     (is_exclusive(mode) && has_other_member(holders.readers, session_id));
  });
  return is_conflicting;
}

void LeaseIntervalTable::visit_conflicts(SessionId session_id, const KeyRange& range,
                                         LeaseMode mode, ConflictVisitor visitor) const {
  if (!is_readable(mode)) {
    return;
  }
  holders_.visit_runs(range, [&](const KeyRange& run, const Holders& holders) {
    const auto visit_holder = [&](SessionId holder_id) {
      if (holder_id != 0 && holder_id != session_id) {
        visitor(holder_id, run);
      }
      return false;
    };
    visit_holder(holders.writer_id);
    if (is_exclusive(mode)) {
      holders.readers.find_member([&](size_t slot) { return visit_holder(slot_owners_[slot]); });
    }
  });
}

bool LeaseIntervalTable::has_other_holder(SessionId session_id, Key key) const {
  const Holders& holders = holders_.get_value(key);
  return (holders.writer_id != 0 && holders.writer_id != session_id) ||
         has_other_member(holders.readers, session_id) ||
         has_other_member(holders.referrers, session_id);
}

LeaseIntervalTable::Session& LeaseIntervalTable::get_or_add_session(SessionId session_id) {
  const auto [element, is_new] = sessions_.try_emplace(session_id);
  Session& session = element->second;
  if (is_new) {
    if (free_slots_.empty()) {
      free_slots_.insert(slot_owners_.size());
      slot_owners_.emplace_back();
    }
    // The lowest slot keeps the sets short.
    session.slot = *free_slots_.begin();
    free_slots_.erase(free_slots_.begin());
    slot_owners_[session.slot] = session_id;
  }
  return session;
}

void LeaseIntervalTable::clamp_modes(SessionId session_id, const KeyRange& range, LeaseMode minimum,
                                     LeaseMode maximum) {
  Session& session = get_or_add_session(session_id);
  session.leases.update_runs(range, [&](const KeyRange& run, LeaseMode& mode) {
    const LeaseMode old_mode = mode;
    mode = std::clamp(mode, minimum, maximum);
    if (mode == old_mode) {
      return;
    }
    holders_.update_runs(run, [&](const KeyRange&, Holders& holders) {
      if (is_exclusive(mode)) {
        holders.writer_id = session_id;
      } else if (is_exclusive(old_mode)) {
        holders.writer_id = 0;
      }
      holders.readers.set_membership(session.slot, is_readable(mode) && !is_exclusive(mode));
      holders.referrers.set_membership(session.slot, mode == proto::LEASE_MODE_REFERENCED);
    });
  });
  if (session.leases.is_empty()) {
    free_slots_.insert(session.slot);
    sessions_.erase(session_id);
  }
}

bool LeaseIntervalTable::has_other_member(const SlotSet& slots, SessionId session_id) const {
  return slots.find_member([&](size_t slot) { return slot_owners_[slot] != session_id; });
}

}  // namespace epochfs::lease
