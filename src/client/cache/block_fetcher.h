#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "client/cache/block_cache.h"
#include "client/cache/miss_tracker.h"
#include "client/cache/object_cache.h"
#include "client/link/shard_requester.h"
#include "model/block_set.h"
#include "model/range_map.h"

namespace epochfs {

// Fetches file data, with read-ahead within a file and across the files of a subtree.
class BlockFetcher {
 public:
  BlockFetcher(SessionContext& context, ShardRequester& requester, ObjectCache& cache,
               BlockCache& blocks)
      : context_(context),
        requester_(requester),
        cache_(cache),
        blocks_(blocks),
        misses_(cache, context.options.prefetches_trees) {}

  // Requests the blocks in `runs` that are neither cached nor in flight. With `includes_cached`,
  // one reply delivers all of them, so that eviction cannot starve the caller. Returns the requests
  // to wait for.
  std::vector<SharedOutcome> fetch_blocks(Inode& inode, std::span<const BlockRun> runs,
                                          bool includes_cached);

  // Reports a read that had to wait.
  void record_read_miss(Inode& inode, uint64_t offset, uint64_t size_bytes);
  // Reports a completed read.
  void record_read(Inode& inode, uint64_t offset, uint64_t size_bytes);

 private:
  struct Span {
    InodeId inode_id = 0;
    uint64_t first_block_index = 0;
    uint64_t end_block_index = 0;
    uint64_t data_generation = 0;
    uint64_t fetch_generation = 0;
  };
  struct Request {
    std::vector<Span> spans;
    Sequence after_sequence = 0;
    uint64_t size_bytes = 0;
    bool is_read_ahead = false;
  };
  // How much of the read-ahead across files has been useful.
  struct ScanState {
    uint64_t fetched_bytes = 0;
    uint64_t used_bytes = 0;
    uint64_t window_bytes = 0;  // Of the last read-ahead.
    uint64_t used_bytes_in_window = 0;
  };
  class RequestBuilder;

  void record_first_read(const Inode& inode);
  [[nodiscard]] bool is_scanning() const;
  void read_ahead_in_file(Inode& inode, uint64_t offset, uint64_t size_bytes);
  void read_ahead_in_subtree(const Inode& inode);
  [[nodiscard]] uint64_t get_read_ahead_budget_bytes() const;
  [[nodiscard]] bool is_in_flight(InodeId inode_id, uint64_t block_index) const;
  SharedOutcome send_request(Request request);
  // `reply` is null if the request failed.
  void receive_reply(const Request& request, proto::ReadBlocksReply* reply);

  SessionContext& context_;
  ShardRequester& requester_;
  ObjectCache& cache_;
  BlockCache& blocks_;
  MissTracker misses_;
  RangeMap<SharedOutcome> requests_;  // By (inode id, block index).
  uint64_t in_flight_bytes_ = 0;
  ScanState scan_;
};

}  // namespace epochfs
