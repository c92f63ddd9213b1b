#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <absl/types/span.h>

#include <deque>
#include <optional>
#include <ranges>

#include "client/lease/lease_acquirer.h"

namespace epochfs::client {

// Hands out the ids of new objects from ranges that it requests ahead of use. The ids are on the
// home shard, unless the servers report that it is short of space.
//
// A lease covers consecutive ids, so the files of one directory should have those. Once creations
// in a directory interleave with others, it reserves growing runs of ids. A depth-first copy
// reserves none, and directories get ascending ids.
class InodeAllocator {
 public:
  InodeAllocator(SessionContext& context, LeaseAcquirer& acquirer, const ObjectCache& cache)
      : context_(context),
        acquirer_(acquirer),
        cache_(cache),
        shard_id_(get_shard_id(context.session_id)) {}

  // The shard of the next id.
  [[nodiscard]] ShardId get_creation_shard_id() const { return shard_id_; }
  // Takes further ids from one of `shard_ids`. An empty list changes nothing.
  void select_creation_shard(absl::Span<const ShardId> shard_ids);

  // Returns the id for a new child of `parent_id`, which the session holds edge-backed, without
  // consuming it.
  [[nodiscard]] std::optional<InodeId> peek_id(InodeId parent_id, proto::FileType type);
  // Requires that peek_id has just returned an id for the same arguments.
  void consume_id(InodeId parent_id, proto::FileType type);
  // Returns the request to wait for.
  SharedOutcome request_ids();

  // The keys of the ids that are neither consumed nor reserved, in ascending order.
  [[nodiscard]] const std::deque<KeyRange>& get_fresh_ranges() const { return ranges_; }

  // The keys of all ids that the session has obtained, consumed or not, in ascending order.
  [[nodiscard]] const std::deque<KeyRange>& get_own_ranges() const { return own_ranges_; }

 private:
  struct IdRun {
    InodeId next_id = 0;
    InodeId end_id = 0;
    uint64_t id_count = 0;  // Of the latest reservation.
  };

  [[nodiscard]] bool is_usable(InodeId inode_id) const;
  // Returns null if the child's id does not come from a reservation.
  [[nodiscard]] IdRun* find_reserved_run(InodeId parent_id, proto::FileType type);
  // Takes between 1 and `max_count` ids from the first creation range.
  IdRun take_fresh_ids(uint64_t max_count);
  [[nodiscard]] std::ranges::subrange<std::deque<KeyRange>::iterator> find_creation_ranges();

  SessionContext& context_;
  LeaseAcquirer& acquirer_;
  const ObjectCache& cache_;
  ShardId shard_id_;
  std::deque<KeyRange> ranges_;
  std::deque<KeyRange> own_ranges_;
  absl::flat_hash_map<InodeId, IdRun> runs_;  // By directory.
  absl::btree_map<ShardId, SharedOutcome> requests_;
};

}  // namespace epochfs::client
