#include "client/check/link_summary.h"

#include <xxhash.h>

#include <algorithm>
#include <array>
#include <functional>

#include "model/tree_check.h"

namespace epochfs::client {

size_t get_link_bucket_index(InodeId child_id) {
  return XXH3_64bits(&child_id, sizeof(child_id)) % kLinkBucketCount;
}

void LinkSummary::add_link(const proto::RemoteLink& link) {
  const std::array<uint64_t, 3> key = {link.parent_id(), link.child_id(),
                                       static_cast<uint64_t>(link.child_type())};
  checksums_[get_link_bucket_index(link.child_id())] +=
      static_cast<uint64_t>(link.count()) * XXH3_64bits(key.data(), sizeof(key));
  if (link.top_id() != 0) {
    ancestor_ids_[link.child_id()] = link.top_id();
  }
}

void LinkSummary::merge_summary(LinkSummary other) {
  std::ranges::transform(checksums_, other.checksums_, checksums_.begin(), std::plus());
  ancestor_ids_.merge(other.ancestor_ids_);
}

LinkBucketSet LinkSummary::find_suspect_buckets() {
  LinkBucketSet buckets;
  for (size_t index = 0; index < kLinkBucketCount; ++index) {
    buckets[index] = checksums_[index] != 0;
  }
  for (const auto& [child_id, top_id] : ancestor_ids_) {
    if (find_top_directory(ancestor_ids_, child_id) == 0) {
      buckets.set(get_link_bucket_index(child_id));
    }
  }
  return buckets;
}

}  // namespace epochfs::client
