#pragma once

#include <deque>
#include <string>
#include <vector>

#include "client/cache/block_cache.h"
#include "client/link/shard_requester.h"
#include "shared_cache/cache_client.h"

namespace epochfs::client {

// Copies the files that the session has written from its own caches to the office cache, after
// their commit and one batch at a time. It skips what it cannot copy.
class OfficePublisher {
 public:
  OfficePublisher(SessionContext& context, ShardRequester& requester, BlockCache& blocks,
                  shared_cache::CacheClient& cache);

  // Runs `on_done` once the committed files are copied, or after kClaimDuration. Call it once.
  void flush_files(Task on_done);

 private:
  struct QueuedFile {
    WrittenFile file;
    std::string salt;  // Empty if the shard gave none for this version.
    uint64_t next_block_index = 0;
  };

  void add_files(const std::vector<WrittenFile>& files);
  void request_salts(ShardId shard_id, const std::vector<WrittenFile>& files);
  void publish_next_batch();

  SessionContext& context_;
  ShardRequester& requester_;
  BlockCache& blocks_;
  shared_cache::CacheClient& cache_;
  uint64_t unsalted_file_count_ = 0;
  std::deque<QueuedFile> queue_;
  bool is_batch_in_flight_ = false;
  Task on_flushed_;
  Timer flush_timer_{context_.runtime};
  Lifetime lifetime_;
};

}  // namespace epochfs::client
