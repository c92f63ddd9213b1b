#pragma once

#include <algorithm>
#include <vector>

#include "model/lease_mode.h"
#include "model/range_map.h"

namespace epochfs::server {

// Maps keys to the strongest mode that their holder may keep.
class LeaseLimits {
 public:
  // The lower limit wins where ranges overlap.
  void add_limit(const KeyRange& range, LeaseMode limit) {
    limits_.update_runs(
        range, [&](const KeyRange&, Limit& value) { value.mode = std::min(value.mode, limit); });
  }

  // Calls `visitor(KeyRange, LeaseMode)` for the limited runs within `range`, ascending.
  template <typename Visitor>
  void visit_limits(const KeyRange& range, Visitor visitor) const {
    limits_.visit_runs(range, [&](const KeyRange& run, const Limit& value) {
      if (value != Limit{}) {
        visitor(run, value.mode);
      }
    });
  }

  [[nodiscard]] std::vector<KeyRange> list_ranges() const {
    std::vector<KeyRange> ranges;
    visit_limits(kAllKeys, [&](const KeyRange& range, LeaseMode) { ranges.push_back(range); });
    return ranges;
  }

  [[nodiscard]] bool is_empty() const { return limits_.is_empty(); }

 private:
  struct Limit {
    LeaseMode mode = proto::LEASE_MODE_EDGE_BACKED;

    friend bool operator==(const Limit&, const Limit&) = default;
  };

  RangeMap<Limit> limits_;
};

}  // namespace epochfs::server
