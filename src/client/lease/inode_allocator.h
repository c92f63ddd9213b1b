#pragma once

#include <deque>
#include <optional>

#include "client/lease/lease_acquirer.h"

namespace epochfs::client {

// Hands out the ids of new objects from ranges on the home shard, which it requests ahead of use.
class InodeAllocator {
 public:
  InodeAllocator(SessionContext& context, LeaseAcquirer& acquirer, const ObjectCache& cache)
      : context_(context), acquirer_(acquirer), cache_(cache) {}

  // Returns the next id, which the session holds edge-backed, without consuming it.
  [[nodiscard]] std::optional<InodeId> peek_id();
  void consume_id();
  // Returns the request to wait for.
  SharedOutcome request_ids();

  // The keys of the ids that are not consumed yet.
  [[nodiscard]] const std::deque<KeyRange>& get_fresh_ranges() const { return ranges_; }

  // The keys of all ids that the session has obtained, consumed or not.
  [[nodiscard]] const std::deque<KeyRange>& get_own_ranges() const { return own_ranges_; }

  [[nodiscard]] bool is_own_id(InodeId inode_id) const;

 private:
  SessionContext& context_;
  LeaseAcquirer& acquirer_;
  const ObjectCache& cache_;
  std::deque<KeyRange> ranges_;
  std::deque<KeyRange> own_ranges_;
  SharedOutcome request_;
};

}  // namespace epochfs::client
