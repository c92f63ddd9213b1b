#include "model/lock_ranges.h"

#include <algorithm>

namespace epochfs {
namespace {

constexpr KeyRange get_keys(const LockRange& range) {
  return {{0, range.begin_offset}, {0, range.end_offset}};
}

constexpr KeyRange kWholeFileKeys = get_keys({});

}  // namespace

proto::LockTarget encode_lock_target(const LockTarget& target) {
  proto::LockTarget encoded;
  encoded.set_inode_id(target.inode_id);
  encoded.set_family(target.family);
  return encoded;
}

LockTarget decode_lock_target(const proto::LockTarget& target) {
  return {target.inode_id(), target.family()};
}

proto::LockRange encode_lock_range(const LockRange& range) {
  proto::LockRange encoded;
  encoded.set_begin_offset(range.begin_offset);
  encoded.set_end_offset(range.end_offset);
  encoded.set_mode(range.mode);
  return encoded;
}

LockRange decode_lock_range(const proto::LockRange& range) {
  return {range.begin_offset(), range.end_offset(), range.mode()};
}

void LockRanges::add_range(const LockRange& range) {
  modes_.update_runs(get_keys(range), [&](const KeyRange&, proto::LockMode& mode) {
    mode = std::max(mode, range.mode);
  });
}

void LockRanges::add_ranges(const Encoded& ranges) {
  for (const proto::LockRange& range : ranges) {
    add_range(decode_lock_range(range));
  }
}

void LockRanges::limit_to_ranges(const LockRanges& limits) {
  limits.modes_.visit_runs(kWholeFileKeys, [&](const KeyRange& run, proto::LockMode limit) {
    modes_.update_runs(
        run, [&](const KeyRange&, proto::LockMode& mode) { mode = std::min(mode, limit); });
  });
}

bool LockRanges::remove_conflicts(const LockRanges& other) {
  bool is_changed = false;
  for (const proto::LockRange& range : other.encode_ranges()) {
    const proto::LockMode limit =
        range.mode() == proto::LOCK_MODE_SHARED ? proto::LOCK_MODE_SHARED : proto::LOCK_MODE_NONE;
    modes_.update_runs(get_keys(decode_lock_range(range)),
                       [&](const KeyRange&, proto::LockMode& mode) {
                         is_changed = is_changed || mode > limit;
                         mode = std::min(mode, limit);
                       });
  }
  return is_changed;
}

bool LockRanges::covers_ranges(const Encoded& ranges) const {
  return std::ranges::all_of(ranges, [this](const proto::LockRange& range) {
    return covers_range(decode_lock_range(range));
  });
}

bool LockRanges::covers_range(const LockRange& range) const {
  bool is_covered = true;
  modes_.visit_runs(get_keys(range), [&](const KeyRange&, proto::LockMode mode) {
    is_covered = is_covered && mode >= range.mode;
  });
  return is_covered;
}

std::optional<LockRange> LockRanges::find_conflict(const LockRange& range) const {
  for (KeyRange remainder = get_keys(range); !remainder.is_empty();) {
    const auto [run, mode] = modes_.get_run(remainder.begin);
    if (const LockRange held{run.begin.position, run.end.position, mode};
        held.conflicts_with(range)) {
      return held;
    }
    remainder.begin = run.end;
  }
  return std::nullopt;
}

LockRanges::Encoded LockRanges::encode_ranges() const {
  Encoded ranges;
  modes_.visit_runs(kWholeFileKeys, [&](const KeyRange& run, proto::LockMode mode) {
    if (mode != proto::LOCK_MODE_NONE) {
      ranges.Add(encode_lock_range({run.begin.position, run.end.position, mode}));
    }
  });
  return ranges;
}

}  // namespace epochfs
