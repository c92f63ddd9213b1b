#pragma once

#include <absl/container/btree_map.h>

#include <algorithm>
#include <cstddef>
#include <iterator>
#include <utility>

#include "model/key.h"

namespace epochfs {

// Maps every Key to a Value, initially Value{}, and stores runs of equal values as one element.
template <typename Value>
class RangeMap {
 public:
  // The reference is valid until the next update.
  [[nodiscard]] const Value& get_value(Key key) const {
    return get_value_before(boundaries_.upper_bound(key));
  }

  // Returns the longest range around `key` that has one value, and that value.
  [[nodiscard]] std::pair<KeyRange, Value> get_run(Key key) const {
    const auto next = boundaries_.upper_bound(key);
    return {{next == boundaries_.begin() ? Key{} : std::prev(next)->first,
             next == boundaries_.end() ? Key{UINT64_MAX, UINT64_MAX} : next->first},
            get_value_before(next)};
  }

  // Calls `visitor(KeyRange, const Value&)` for the runs that tile `range`, ascending. The visitor
  // must not update the map.
  template <typename Visitor>
  void visit_runs(const KeyRange& range, Visitor visitor) const {
    auto next = boundaries_.upper_bound(range.begin);
    for (Key begin = range.begin; begin < range.end; ++next) {
      const bool is_last = next == boundaries_.end() || range.end <= next->first;
      const Key end = is_last ? range.end : next->first;
      visitor(KeyRange{begin, end}, get_value_before(next));
      if (is_last) {
        return;
      }
      begin = end;
    }
  }

  // Calls `updater(KeyRange, Value&)` for the runs that tile `range`, ascending. The updater must
  // not access the map.
  template <typename Updater>
  void update_runs(const KeyRange& range, Updater updater) {
    if (range.is_empty()) {
      return;
    }
    insert_boundary(range.end);
    auto run = insert_boundary(range.begin);
    while (run->first <= range.end) {
      if (run->first < range.end) {
        updater(KeyRange{run->first, std::next(run)->first}, run->second);
      }
      run = run->second == get_value_before(run) ? boundaries_.erase(run) : std::next(run);
      if (run == boundaries_.end()) {
        return;
      }
    }
  }

  void assign_value(const KeyRange& range, const Value& value) {
    update_runs(range, [&](const KeyRange&, Value& current) { current = value; });
  }

  // Sets the value of all keys from `key` on, which must be above every boundary.
  void append_boundary(Key key, Value value) {
    if (value != get_value_before(boundaries_.end())) {
      boundaries_.emplace_hint(boundaries_.end(), key, std::move(value));
    }
  }

  [[nodiscard]] size_t get_boundary_count() const { return boundaries_.size(); }
  [[nodiscard]] bool is_empty() const { return boundaries_.empty(); }

 private:
  using Boundaries = absl::btree_map<Key, Value>;

  [[nodiscard]] const Value& get_value_before(typename Boundaries::const_iterator boundary) const {
    return boundary == boundaries_.begin() ? default_value_ : std::prev(boundary)->second;
  }

  typename Boundaries::iterator insert_boundary(Key key) {
    auto boundary = boundaries_.lower_bound(key);
    if (boundary != boundaries_.end() && boundary->first == key) {
      return boundary;
    }
    Value value = get_value_before(boundary);
    return boundaries_.emplace_hint(boundary, key, std::move(value));
  }

  Boundaries boundaries_;  // Each value holds up to the next boundary.
  Value default_value_{};
};

// Contains the keys of every object.
inline constexpr KeyRange kAllKeys{{0, 0}, {UINT64_MAX, 0}};

}  // namespace epochfs
