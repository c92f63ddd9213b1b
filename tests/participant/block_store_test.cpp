#include <gtest/gtest.h>

#include <map>
#include <string>

#include "server/participant/shard_block_store.h"
#include "support/memory_key_value_store.h"
#include "support/seeded_random.h"

namespace epochfs::server {
namespace {

constexpr uint64_t kBlockCount = 100;

using Blocks = std::map<uint64_t, std::string>;  // By block index.

Blocks read_blocks(const ShardBlockStore& store, InodeId inode_id, const BlockRun& run) {
  Blocks blocks;
  EXPECT_TRUE(
      store.visit_blocks(inode_id, run.begin, run.end, [&](const proto::Block& block, uint64_t) {
        blocks.emplace(block.block_index(), block.data());
        return true;
      }));
  return blocks;
}

TEST(BlockStore, GarbageReadsAsHolesAndIsAccountedOnce) {
  MemoryStoreDisk disk;
  MemoryKeyValueStore key_values(disk);
  const std::unique_ptr<storage::RecordStore> records =
      storage::make_record_store(key_values, kMiB);
  std::optional<ShardBlockStore> store(std::in_place, *records);
  std::map<InodeId, Blocks> expected_files;
  Space used;
  SeededRandom random(1);
  for (int step = 0; step < 20'000; ++step) {
    const InodeId inode_id = random.draw_between(1, 2);
    Blocks& expected = expected_files[inode_id];
    const uint64_t index = random.draw_below(kBlockCount);
    const BlockRun run{index, random.draw_chance(30) ? UINT64_MAX : index + random.draw_below(60)};
    if (random.draw_chance(97)) {
      const std::string data = std::to_string(step);
      const uint64_t offset = random.draw_chance(50) ? 0 : random.draw_below(4 * kKiB);
      const UsageChange usage =
          store->write_range(inode_id, (index * kBlockBytes) + offset, data, /*may_patch=*/true);
      used = used + usage.added - usage.removed;
      std::string& block = expected[index];
      block.resize(std::max(block.size(), offset + data.size()));
      block.replace(offset, data.size(), data);
    } else if (random.draw_chance(60)) {
      while (random.draw_chance(70) && store->join_garbage(inode_id, run)) {
      }
      used = used - store->discard_blocks(inode_id, run);
      expected.erase(expected.lower_bound(run.begin), expected.lower_bound(run.end));
    } else {
      store.emplace(*records);
      used = used - store->erase_garbage(random.draw_below(20));
    }
    ASSERT_EQ(read_blocks(*store, inode_id, run),
              Blocks(expected.lower_bound(run.begin), expected.lower_bound(run.end)))
        << "step=" << step;
    const std::string next = expected.contains(index + 1) ? expected[index + 1] : "";
    ASSERT_EQ(store->read_block(inode_id, index + 1), next) << "step=" << step;
    ASSERT_EQ(store->get_length(inode_id, index + 1), next.size()) << "step=" << step;
  }
  used = used - store->erase_garbage(UINT64_MAX);
  EXPECT_FALSE(store->may_have_garbage());
  Space expected_used;
  for (const auto& [inode_id, blocks] : expected_files) {
    for (const auto& [index, data] : blocks) {
      expected_used += get_block_cost(data.size());
    }
  }
  EXPECT_EQ(used, expected_used);
}

TEST(BlockStore, RepeatedSmallWritesCostAFractionOfTheBlock) {
  constexpr uint64_t kWriteCount = 2'000;
  MemoryStoreDisk disk;
  MemoryKeyValueStore key_values(disk);
  const std::unique_ptr<storage::RecordStore> records =
      storage::make_record_store(key_values, kMiB);
  ShardBlockStore store(*records);
  SeededRandom random(1);
  std::string expected(kBlockBytes, 'a');
  std::ignore = store.write_range(1, 0, expected, /*may_patch=*/true);
  uint64_t written_bytes = 0;
  for (uint64_t count = 0; count < kWriteCount; ++count) {
    const uint64_t offset = random.draw_below(kBlockBytes);
    expected[offset] = static_cast<char>(count);
    const UsageChange usage = store.write_range(1, offset, {expected[offset]}, /*may_patch=*/true);
    ASSERT_EQ(usage.added, usage.removed);
    written_bytes += records->get_pending_bytes();
    key_values.apply_batch(records->take_write_batch());
    records->mark_batch_applied();
    ASSERT_TRUE(store.read_block(1, 0) == expected) << "count=" << count;
  }
  // Most of this is the page that each separately committed write rewrites.
  EXPECT_LT(written_bytes / kWriteCount, 2 * kKiB);
}

}  // namespace
}  // namespace epochfs::server
