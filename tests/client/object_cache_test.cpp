#include "client/cache/object_cache.h"

#include <gtest/gtest.h>

#include <string>
#include <vector>

namespace epochfs::client {
namespace {

TEST(ObjectCache, AnEvictionThatKeepsPinsDropsOnlyEntriesAndEachOnlyOnce) {
  constexpr InodeId kFirstId = 1000;
  constexpr InodeId kEndId = 11'000;
  const proto::Credential credential;
  PrefetchCounters counters;
  BlockCache blocks(nullptr, CredentialRights(credential), counters);
  ObjectCache cache(blocks, counters, kMiB);
  RangeMap<LeaseMode> granted;
  granted.assign_value({{kFirstId, 0}, {kEndId, 0}}, proto::LEASE_MODE_EDGE_BACKED);
  google::protobuf::RepeatedPtrField<proto::Object> objects;
  cache.install_grant(granted, {}, objects);
  for (InodeId inode_id = kFirstId; inode_id < kEndId; ++inode_id) {
    cache.create_inode(inode_id).access.set_type(proto::FILE_TYPE_DIRECTORY);
    cache.set_entry(*cache.find_inode(kFirstId), make_entry_name(std::to_string(inode_id % 20)),
                    {inode_id, proto::FILE_TYPE_DIRECTORY});
    cache.pack_idle_objects();
  }
  const uint64_t initial_bytes = cache.get_memory_bytes();

  const std::vector<KeyRange> ranges = cache.evict_objects(
      initial_bytes / 2, /*must_keep_pins=*/true, [](const Inode&) { return true; });

  EXPECT_TRUE(ranges == std::vector{make_object_range(kFirstId, kStatusPosition)}) << ranges.size();
  EXPECT_LT(cache.get_memory_bytes(), initial_bytes);
}

}  // namespace
}  // namespace epochfs::client
