#pragma once

#include <absl/container/btree_set.h>
#include <absl/functional/function_ref.h>

#include <cstdint>
#include <utility>

#include "client/cache/lease_needs.h"

namespace epochfs::client {

// Finds the waiting operations by the first key of each lease that they hold or lack.
class NeedIndex {
 public:
  // Returns true to end the search.
  using Predicate = absl::FunctionRef<bool(uint64_t operation_id)>;

  void add_needs(uint64_t operation_id, const LeaseNeedList& needs);
  // `needs` must be those that were added.
  void remove_needs(uint64_t operation_id, const LeaseNeedList& needs);

  // Each searches the needs that begin within `range`, and returns whether `predicate` accepted
  // one.
  bool find_held_need(const KeyRange& range, Predicate predicate) const {
    return find_need(held_needs_, range, predicate);
  }
  bool find_missing_need(const KeyRange& range, Predicate predicate) const {
    return find_need(missing_needs_, range, predicate);
  }
  [[nodiscard]] bool has_missing_needs() const { return !missing_needs_.empty(); }
  [[nodiscard]] bool is_object_needed(InodeId inode_id) const;

 private:
  using Needs = absl::btree_set<std::pair<Key, uint64_t>>;  // With the operation id.

  static bool find_need(const Needs& needs, const KeyRange& range, Predicate predicate);

  Needs held_needs_;
  Needs missing_needs_;
};

}  // namespace epochfs::client
