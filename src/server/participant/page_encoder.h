#pragma once

#include <absl/container/flat_hash_set.h>

#include <cstdint>
#include <string_view>

#include "proto/shard.pb.h"
#include "server/shard_context.h"

namespace epochfs::server {

// Encodes the objects of a grant as pages for an office cache. A page is a run of siblings, so
// different grants of one tree have mostly the same pages. Of a page that this leader has recently
// sent to the office, the grant has only the key.
class PageEncoder {
 public:
  explicit PageEncoder(ShardContext& context) : context_(context) {}

  // Does nothing unless `request` names an office cache.
  void encode_grant(const proto::AcquireRequest& request, proto::AcquireReply& grant);

 private:
  // Returns whether the page was recorded already.
  bool record_page(uint64_t cache_hash, std::string_view key);

  ShardContext& context_;
  // Hashes of a cache's name and a key. The recent ones replace the old ones at a size limit.
  absl::flat_hash_set<uint64_t> recent_hashes_;
  absl::flat_hash_set<uint64_t> old_hashes_;
};

}  // namespace epochfs::server
