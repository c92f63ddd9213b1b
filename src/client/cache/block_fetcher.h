#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <span>
#include <vector>

#include "client/cache/block_cache.h"
#include "client/cache/block_reader.h"
#include "client/cache/object_cache.h"
#include "model/block_set.h"
#include "model/range_map.h"

namespace epochfs::client {

// Fetches file data into memory, from the disk cache, the office cache or the shards.
class BlockFetcher {
 public:
  class RequestBuilder;

  BlockFetcher(SessionContext& context, BlockReader& reader, ObjectCache& cache, BlockCache& blocks,
               disk_cache::DiskCache* disk_cache)
      : context_(context),
        reader_(reader),
        cache_(cache),
        blocks_(blocks),
        disk_cache_(disk_cache) {}

  // Requests the blocks in `runs` that are neither in memory nor in flight. With `includes_cached`,
  // one reply delivers all of them, so that eviction cannot starve the caller. Returns the requests
  // to wait for.
  std::vector<SharedOutcome> fetch_blocks(Inode& inode, std::span<const BlockRun> runs,
                                          bool includes_cached);
  // Appends the requests in flight for the blocks in `run`.
  void collect_requests(InodeId inode_id, const BlockRun& run,
                        std::vector<SharedOutcome>& outcomes) const;
  // Writes the blocks in `run` that are only in memory to the disk cache, and appends that write.
  // It counts as data in flight.
  void copy_blocks_to_disk(const Inode& inode, const BlockRun& run,
                           std::vector<SharedOutcome>& outcomes);

  [[nodiscard]] bool has_block(const Inode& inode, uint64_t block_index) const {
    return blocks_.has_block(inode, block_index);
  }
  // Returns how much a prefetch may add to the data in flight.
  [[nodiscard]] uint64_t get_unused_budget_bytes() const;
  [[nodiscard]] uint64_t get_disk_loss_count() const {
    return disk_cache_ == nullptr ? 0 : disk_cache_->get_loss_count();
  }

 private:
  struct Span {
    InodeId inode_id = 0;
    uint64_t first_block_index = 0;
    uint64_t end_block_index = 0;
    DataVersion tag;
    DataVersion version;
    uint64_t fetch_id = 0;
  };
  struct Request {
    std::vector<Span> spans;
    Sequence after_sequence = 0;
    uint64_t block_count = 0;
    uint64_t size_bytes = 0;
    BlockSource source = BlockSource::kRequest;

    // Returns the size of the block.
    uint64_t add_block(const Inode& inode, const DataVersion& tag, uint64_t block_index);
  };

  using ReplyHandler = BlockReader::ReplyHandler;

  [[nodiscard]] bool is_in_flight(InodeId inode_id, uint64_t block_index) const;
  void send_request(Request request);
  void read_from_disk(Request request);
  // Marks the blocks as in flight. The result must be called once, as a later task.
  ReplyHandler register_request(Request request);
  void insert_blocks(const Request& request, BlockData& data);

  SessionContext& context_;
  BlockReader& reader_;
  ObjectCache& cache_;
  BlockCache& blocks_;
  disk_cache::DiskCache* disk_cache_;  // May be null.
  RangeMap<SharedOutcome> requests_;   // By (inode id, block index).
  uint64_t in_flight_bytes_ = 0;
  uint64_t control_bytes_ = 0;  // In flight on the control connection.
  Lifetime lifetime_;
};

// Groups blocks into requests, by shard and size.
class BlockFetcher::RequestBuilder {
 public:
  RequestBuilder(BlockFetcher& fetcher, bool is_prefetch)
      : fetcher_(fetcher), is_prefetch_(is_prefetch) {}

  void add_block(const Inode& inode, uint64_t block_index);
  // Adds the blocks before `end_offset` that are neither cached nor in flight.
  void add_missing_blocks(const Inode& inode, uint64_t first_block_index, uint64_t end_offset);
  // Sends the requests that are not full yet. Call it once.
  void send_requests();

  [[nodiscard]] uint64_t get_total_bytes() const { return total_bytes_; }

 private:
  BlockFetcher& fetcher_;
  bool is_prefetch_;
  absl::btree_map<ShardId, Request> requests_;
  uint64_t total_bytes_ = 0;
};

}  // namespace epochfs::client
