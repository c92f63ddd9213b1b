#pragma once

#include <absl/container/btree_map.h>

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "client/cache/block_cache.h"
#include "client/link/shard_requester.h"
#include "shared_cache/cache_client.h"

namespace epochfs::client {

using BlockData = absl::btree_map<Key, std::string>;  // Without the blocks that were not read.

// Reads blocks of one shard through the office cache. The shard authorizes every read: it sends the
// cache keys of the blocks that have a hint, and the data of the others and of the misses, which
// this mount then puts into the cache.
class BlockReader {
 public:
  using ReplyHandler = std::function<void(Result<BlockData>)>;

  BlockReader(SessionContext& context, ShardRequester& requester, shared_cache::CacheClient& cache)
      : context_(context), requester_(requester), cache_(cache) {}

  // Runs `on_reply` as a later task, and then retries the waiting operations. Without
  // `shares_download` it neither claims a value nor waits for another mount's claim on one.
  void read_blocks(std::vector<VersionedBlock> blocks, const ShardRequestOptions& options,
                   bool shares_download, ReplyHandler on_reply);
  // Implements Client::read_committed_block and Client::read_earlier_block. See
  // proto::ReadBlocksRequest and ShardRequestOptions for the arguments.
  void read_uncached_block(const Key& block_key, int64_t committed_change_time_ns,
                           Sequence after_sequence,
                           const std::function<void(const std::string*)>& on_data);

 private:
  struct Read;
  using SharedRead = std::shared_ptr<Read>;

  void receive_hints(const SharedRead& read, const std::vector<shared_cache::LookupResult>& hints);
  void request_blocks(const SharedRead& read, std::vector<VersionedBlock> blocks,
                      proto::BlockFormat format, std::vector<std::string> claimed_keys = {});
  void look_up_blocks_if_ready(const SharedRead& read);
  void receive_values(const SharedRead& read, std::vector<shared_cache::LookupResult> results);
  static void finish_blocks(Read& read, size_t block_count);

  SessionContext& context_;
  ShardRequester& requester_;
  shared_cache::CacheClient& cache_;
};

}  // namespace epochfs::client
