#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <deque>
#include <functional>
#include <list>
#include <optional>
#include <utility>
#include <vector>

#include "client/cache/grant_decoder.h"
#include "client/cache/lease_needs.h"
#include "client/cache/object_cache.h"
#include "client/epoch/epoch_pipeline.h"
#include "client/lease/listing_snapshots.h"
#include "client/lease/page_resolver.h"
#include "client/lease/path_table.h"
#include "client/lease/status_snapshots.h"
#include "client/lease/watch_table.h"
#include "client/link/shard_requester.h"
#include "client/prefetch/prefetch_planner.h"
#include "client/working_set/working_set.h"
#include "model/range_map.h"

namespace epochfs::client {

// Records that the session stopped using some leases, so that no outdated grant restores them.
struct LeaseBarrier {
  KeyRange range;
  LeaseMode limit = proto::LEASE_MODE_NONE;
  uint64_t generation = 0;  // Grants of an earlier generation were released.
  Sequence sequence = 0;    // Grants that were read before this commit are stale.
};

// Requests leases and installs the grants in the cache.
class LeaseAcquirer {
 public:
  using GrantHandler = StatusSnapshots::GrantHandler;

  LeaseAcquirer(SessionContext& context, ShardRequester& requester, const EpochPipeline& pipeline,
                ObjectCache& cache, disk_cache::DiskCache* disk_cache,
                shared_cache::CacheClient& office_cache, PathTable& paths)
      : context_(context),
        requester_(requester),
        pipeline_(pipeline),
        cache_(cache),
        paths_(paths),
        prefetcher_(context, cache, std::bind_front(&LeaseAcquirer::send_prefetch, this)),
        planner_(context, cache, prefetcher_),
        pages_(office_cache, context.options.site_name,
               std::bind_front(&LeaseAcquirer::send_background_request, this)),
        working_set_(context, cache, disk_cache,
                     std::bind_front(&LeaseAcquirer::send_background_request, this)),
        snapshots_(context.runtime, cache, watches_, make_request_sender()),
        listings_(context, cache, make_request_sender()) {}

  // Requests what is missing, unless it is already requested. Returns the requests to wait for.
  std::vector<SharedOutcome> acquire_leases(const LeaseNeeds& needs, uint64_t priority);
  SharedOutcome acquire_shared_key(Key key, uint64_t priority);
  // `on_grant` runs after the grant is installed.
  SharedOutcome acquire_fresh_ids(ShardId shard_id, uint32_t id_count, GrantHandler on_grant);

  // Whether an unanswered request requires a mode above SHARED, as only a mutation does.
  [[nodiscard]] bool has_mutation_request() const;
  // Returns when the first unanswered request that requires `key` above `limit` was sent.
  [[nodiscard]] std::optional<TimePoint> find_request_time(Key key, LeaseMode limit) const;

  // Returns the leases of the grants that were installed since the previous call.
  [[nodiscard]] std::vector<RangeMap<LeaseMode>> take_new_grants() {
    return std::exchange(new_grants_, {});
  }

  // Call it whenever leases are removed from the cache.
  void add_barrier(const LeaseBarrier& barrier);
  // The last mutation in `range` that was released but may not be committed, or 0.
  [[nodiscard]] Sequence get_released_sequence(const KeyRange& range) const;
  // Returns recent ranges whose edge-backed grant a barrier limited. The shard may have made such a
  // grant after the release, so it can hold the lease although the cache does not.
  [[nodiscard]] std::deque<KeyRange> take_ignored_ranges() {
    return std::exchange(ignored_ranges_, {});
  }
  void record_recall(InodeId inode_id) { planner_.record_recall(inode_id); }
  [[nodiscard]] StatusSnapshots& get_snapshots() { return snapshots_; }
  [[nodiscard]] WatchTable& get_watches() { return watches_; }
  [[nodiscard]] const WatchTable& get_watches() const { return watches_; }
  [[nodiscard]] ListingSnapshots& get_listings() { return listings_; }
  [[nodiscard]] const WorkingSet& get_working_set() const { return working_set_; }
  [[nodiscard]] TreePrefetcher& get_prefetcher() { return prefetcher_; }

 private:
  struct Request {
    // Whether its grant of `generation` may have been read before the release behind `barrier`.
    [[nodiscard]] bool precedes_barrier(uint64_t generation, const LeaseBarrier& barrier) const {
      return barrier.generation > generation || barrier.sequence > after_sequence;
    }

    uint64_t number = 0;  // In order of sending.
    ShardId shard_id = 0;
    uint64_t priority = 0;
    TimePoint send_time;
    Sequence after_sequence = 0;
    RangeMap<LeaseMode> required;
    bool is_exclusive = false;  // Some required lease is.
    std::vector<LeaseBarrier> barriers;
    SharedOutcome outcome;
    std::optional<LeaseNeedList> exact_needs;  // Set if it requires nothing else.
  };

  StatusSnapshots::RequestSender make_request_sender();
  // Starts a prefetch, or returns what the request to the shard should add.
  PrefetchPlanner::Plan plan_request(ShardId shard_id, const LeaseNeeds& needs);
  [[nodiscard]] SharedOutcome find_request(ShardId shard_id, const LeaseNeeds& needs,
                                           uint64_t priority) const;
  [[nodiscard]] proto::AcquireRequest build_request(ShardId shard_id, const LeaseNeeds& needs,
                                                    PrefetchPlanner::Plan::Extent extent) const;
  void widen_request(const LeaseMiss& miss, PrefetchPlanner::Plan::Extent extent,
                     proto::AcquireRequest& request) const;
  SharedOutcome send_request(ShardId shard_id, proto::AcquireRequest message,
                             GrantHandler on_grant = {}, GrantCompletion on_done = {},
                             GrantDecoder decoder = {});
  void send_background_request(ShardId shard_id, proto::AcquireRequest request,
                               GrantDecoder decoder, GrantCompletion on_done);
  void send_prefetch(ShardId shard_id, proto::Prefetch prefetch,
                     PrefetchStream::Completion on_done);
  void install_grant(const Request& request, proto::AcquireReply& reply);
  void add_uncommitted_barrier(const LeaseBarrier& barrier);
  void erase_committed_barriers();
  void erase_request(std::list<Request>::iterator request);

  void install_snapshots(const Request& request, const proto::AcquireReply& reply);

  SessionContext& context_;
  ShardRequester& requester_;
  const EpochPipeline& pipeline_;
  ObjectCache& cache_;
  PathTable& paths_;
  TreePrefetcher prefetcher_;
  PrefetchPlanner planner_;
  PageResolver pages_;
  WorkingSet working_set_;
  WatchTable watches_{context_.runtime, requester_, cache_};
  StatusSnapshots snapshots_;
  ListingSnapshots listings_;
  std::list<Request> requests_;
  // By each object that they require, then by number.
  absl::btree_map<std::pair<InodeId, uint64_t>, const Request*> requests_by_object_;
  std::vector<RangeMap<LeaseMode>> new_grants_;
  std::vector<LeaseBarrier> uncommitted_barriers_;
  RangeMap<Sequence> released_sequences_;  // The highest sequence of those for each key.
  Sequence erased_sequence_ = 0;           // The barriers up to here are erased.
  std::deque<KeyRange> ignored_ranges_;
};

}  // namespace epochfs::client
