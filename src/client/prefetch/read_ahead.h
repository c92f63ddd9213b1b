#pragma once

#include <bitset>
#include <cstdint>
#include <string>

#include "client/cache/block_fetcher.h"
#include "client/cache/cache_capacity.h"
#include "client/cache/object_cache.h"
#include "client/epoch/epoch_pipeline.h"
#include "client/prefetch/miss_tracker.h"

namespace epochfs::client {

// Predicts which file data will be read, and prefetches it: the continuation of a sequential read,
// the files near those that missed, and the files of the same name in other directories.
// journal/prefetch.md has the measurements behind its limits.
class ReadAhead {
 public:
  ReadAhead(SessionContext& context, const EpochPipeline& pipeline, ObjectCache& cache,
            BlockFetcher& fetcher, const ListingTimes& listing_times)
      : context_(context),
        pipeline_(pipeline),
        cache_(cache),
        fetcher_(fetcher),
        misses_(context, cache, listing_times, kScopeTimeout) {}

  // Reports a read that had to wait.
  void record_miss(Inode& inode, uint64_t offset, uint64_t size_bytes);
  // Reports a completed read.
  void record_read(Inode& inode, uint64_t offset, uint64_t size_bytes);

 private:
  static constexpr uint64_t kIdsPerBitSet = 256;

  // Reads of one file that continue each other.
  struct SequentialRun {
    uint64_t end_offset = 0;
    uint64_t size_bytes = 0;
    bool is_at_end = false;  // Of the file, as of the latest read.
  };
  struct StemHistory {
    InodeId last_directory_id = 0;
    uint32_t directory_count = 0;  // With a miss on a name with this stem.
  };
  // While a program reads most of the files that are prefetched for it, it scans the scope, and the
  // read-ahead continues without misses.
  struct ScanState {
    InodeId scope_id = 0;
    uint64_t fetched_bytes = 0;
    uint64_t used_bytes = 0;
    uint64_t window_bytes = 0;  // The unread data to keep ahead of the program.
    uint64_t bytes_since_refill = 0;
  };
  struct NeighborOptions {
    uint64_t fetch_limit_bytes = 0;
    // Skips the directories that the program has read, and stops at the window of the scan.
    bool is_continuation = false;
  };

  void record_first_read(Inode& inode);
  void fetch_within_file(Inode& inode, uint64_t offset, uint64_t size_bytes);
  // Returns whether it requested anything.
  bool fetch_files_with_same_stem(const Inode& inode, InodeId scope_id);
  void fetch_neighbors(const Inode& inode, const NeighborOptions& options);

  [[nodiscard]] bool is_scanning() const;
  [[nodiscard]] bool was_read(InodeId inode_id) const;
  // Returns null unless `target` is a cached file that was not read in this pass, and whose fetch
  // would force no flush.
  [[nodiscard]] const Inode* find_unread_file(const EntryTarget& target) const;

  SessionContext& context_;
  const EpochPipeline& pipeline_;
  ObjectCache& cache_;
  BlockFetcher& fetcher_;
  CacheCapacity capacity_ = get_cache_capacity(context_);
  MissTracker misses_;
  HistoryMap<std::string, StemHistory> stems_{context_.options};
  ScanState scan_;
  uint64_t counted_used_bytes_ = context_.counters.prefetch.used_data_bytes;
  HistoryMap<InodeId, SequentialRun> runs_{context_.options};
  // A sparse bit set of the files that were read in the current pass, and of their ancestors. A
  // pass ends when one of these files has to be fetched again.
  HistoryMap<uint64_t, std::bitset<kIdsPerBitSet>> read_ids_{context_.options};
};

}  // namespace epochfs::client
