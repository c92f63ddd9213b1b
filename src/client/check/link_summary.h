#pragma once

#include <absl/container/btree_map.h>

#include <bitset>
#include <cstddef>
#include <cstdint>
#include <vector>

#include "model/identifiers.h"
#include "proto/check.pb.h"

namespace epochfs::client {

inline constexpr size_t kLinkBucketCount = 16384;
using LinkBucketSet = std::bitset<kLinkBucketCount>;

[[nodiscard]] size_t get_link_bucket_index(InodeId child_id);

// Finds the buckets of remote links that may have a defect. It keeps a checksum per bucket and the
// top directory of each directory, because all links may exceed the memory limit.
class LinkSummary {
 public:
  void add_link(const proto::RemoteLink& link);
  void merge_summary(LinkSummary other);
  [[nodiscard]] LinkBucketSet find_suspect_buckets();

 private:
  // The two ends of a link cancel each other.
  std::vector<uint64_t> checksums_ = std::vector<uint64_t>(kLinkBucketCount);
  absl::btree_map<InodeId, InodeId> ancestor_ids_;
};

}  // namespace epochfs::client
