#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "base/lifetime.h"
#include "client/cache/lease_needs.h"
#include "client/cache/object_cache.h"
#include "client/prefetch/miss_tracker.h"
#include "client/prefetch/tree_walk.h"
#include "client/session_context.h"
#include "proto/shard.pb.h"

namespace epochfs::client {

// Keeps a window of unused objects ahead of the cursor leased, within the scope of the recent
// misses. The window grows with those misses and with each object that is used.
//
// A round walks the cache outward from the cursor, and asks each shard for the subtrees that are
// missing there. Their replies reveal children on other shards, so rounds repeat until the window
// is full or nothing more arrives.
class PrefetchStream {
 public:
  // Runs once a grant is installed, or its request has failed.
  using Completion = std::function<void(uint64_t object_count)>;
  using Sender = std::function<void(ShardId, proto::Prefetch, Completion)>;

  struct Dependencies {
    SessionContext& context;
    ObjectCache& cache;
    const WalkCursor& cursor;
    const AncestorCursors& ancestor_cursors;
    const ListingTimes& listing_times;
    const Sender& sender;
  };

  // See MissTracker for `count_timeout`.
  PrefetchStream(const Dependencies& dependencies, Duration count_timeout)
      : session_(dependencies),
        misses_(dependencies.context, dependencies.cache, dependencies.listing_times,
                count_timeout) {}

  // `window_limit` counts objects.
  void record_miss(const LeaseMiss& miss, uint64_t window_limit);
  void record_loss(InodeId directory_id, uint64_t object_count) {
    misses_.record_loss(directory_id, object_count);
  }
  // Reports the total of the objects that were used in this stream's mode for the first time.
  void record_use_count(uint64_t use_count) {
    use_count_ = use_count;
    if (use_count >= next_round_use_count_) {
      follow_cursor();
    }
  }

 private:
  struct ShardPlan {
    std::vector<EntryTarget> roots;
    uint64_t estimated_object_count = 0;
  };
  struct RoundPlan {
    absl::btree_map<ShardId, ShardPlan> shards;
    uint64_t ready_object_count = 0;      // Leased and unused.
    uint64_t estimated_object_count = 0;  // Beneath the roots of all shards.
    uint64_t visit_count = 0;
    std::vector<EntryTarget> refused_roots;
  };

  void follow_cursor();
  void start_rounds();
  void schedule_round();
  void run_round();
  void run_local_round(const WalkCursor& cursor);
  [[nodiscard]] RoundPlan plan_round(InodeId scope_id, uint64_t window, uint64_t max_visit_count);
  [[nodiscard]] proto::Prefetch make_prefetch(std::span<const EntryTarget> roots,
                                              uint64_t object_count) const;
  void send_requests(ShardId shard_id, std::span<const EntryTarget> roots, uint64_t object_count);
  void finish_request(ShardId shard_id, const std::vector<EntryTarget>& roots);
  void send_probe(std::vector<EntryTarget> refused_roots);

  [[nodiscard]] uint64_t get_window() const;
  [[nodiscard]] bool is_leased(const EntryTarget& target) const;
  [[nodiscard]] bool is_candidate(const EntryTarget& target) const;
  [[nodiscard]] bool is_refused(InodeId inode_id) const;

  Dependencies session_;
  MissTracker misses_;
  std::optional<MissScope> scope_;
  LeaseMiss last_miss_;
  WalkCursor cursor_;  // The latest position within the scope.
  uint64_t window_limit_ = 0;
  TimePoint last_event_time_;

  uint64_t use_count_ = 0;
  uint64_t scope_start_use_count_ = 0;
  uint64_t round_use_count_ = 0;  // At the latest round.
  uint64_t next_round_use_count_ = UINT64_MAX;
  uint64_t earned_visit_count_ = 0;

  int remaining_round_count_ = 0;
  bool has_missed_ = false;  // Since the latest round.
  bool is_round_due_ = false;
  bool is_round_scheduled_ = false;
  absl::btree_multimap<ShardId, TimePoint> request_times_;     // Of the requests in flight.
  absl::flat_hash_map<InodeId, size_t> local_request_counts_;  // In flight, by directory.
  // How often a shard has not granted a root, mostly because its holder declined the recall.
  HistoryMap<InodeId, uint32_t> refusal_counts_{session_.context.options};
  Lifetime lifetime_;
};

}  // namespace epochfs::client
