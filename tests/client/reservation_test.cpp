// What fallocate and reserved pages guarantee on a full file system.

#include <algorithm>
#include <array>
#include <set>
#include <string>

#include "client/client_fixture.h"
#include "model/file_allocation.h"
#include "support/seeded_random.h"

namespace epochfs::client {
namespace {

constexpr AllocationOptions kPunch{.is_zeroing = true, .is_reserving = false, .keeps_size = true};

class Reservation : public testing::TestWithParam<uint64_t> {
 protected:
  Result<void> allocate_range(TestClient& client, const ByteRange& range,
                              const AllocationOptions& options) const {
    return client.run_attempt([=, this](Operation& operation) {
      return operation.allocate_range(inode_id_, range.begin, range.end - range.begin, options);
    });
  }

  Result<void> write_range(TestClient& client, const ByteRange& range, bool is_write_back = false) {
    const std::string data(range.end - range.begin, random_.draw_chance(50) ? '\0' : 'x');
    size_bytes_ = std::max(size_bytes_, range.end);
    return client.run_attempt([&](Operation& operation) {
      return operation.write_data(inode_id_, range.begin, data, {.is_write_back = is_write_back})
          .map([](uint64_t) {});
    });
  }

  void fill_file_system() {
    for (uint64_t step_bytes = kMiB; step_bytes != 0; step_bytes /= 16) {
      while (filler_.write_file("/filler/file", filler_bytes_, std::string(step_bytes, 'x'))) {
        filler_bytes_ += step_bytes;
      }
    }
  }

  ByteRange draw_range() {
    constexpr std::array<uint64_t, 4> kBlockOffsets = {0, 0, 700, 40'000};
    const uint64_t begin =
        (random_.draw_below(12) * kBlockBytes) + random_.draw_element(kBlockOffsets);
    const uint64_t size_bytes =
        (random_.draw_below(4) * kBlockBytes) + random_.draw_element(kBlockOffsets);
    return {begin, begin + std::max<uint64_t>(size_bytes, 1)};
  }

  // Punches a range or shrinks the file, which ends the guarantees there.
  Result<void> free_space(TestClient& client) {
    ByteRange range = draw_range();
    Result<void> result;
    if (random_.draw_chance(70)) {
      result = allocate_range(client, range, kPunch);
      range.end = std::max(range.begin, std::min(range.end, size_bytes_));
    } else {
      size_bytes_ = std::min(size_bytes_, range.end);
      range = {size_bytes_, kMaxFileBytes};
      result = client.set_attributes("/d/file", {.size_bytes = size_bytes_});
    }
    erase_blocks(allocated_, {range.begin, range.end});
    erase_blocks(mapped_, {range.begin, range.end});
    return result;
  }

  Result<void> change_file(TestClient& client) {
    if (random_.draw_chance(25)) {
      return free_space(client);
    }
    const ByteRange range = draw_range();
    if (random_.draw_chance(50)) {
      return write_range(client, range);
    }
    const bool keeps_size = random_.draw_chance(50);
    size_bytes_ = keeps_size ? size_bytes_ : std::max(size_bytes_, range.end);
    insert_blocks(allocated_, {range.begin, range.end});
    return allocate_range(client, range, {.keeps_size = keeps_size});
  }

  Result<void> map_range(TestClient& client) {
    const ByteRange range = draw_range();
    if (range.begin >= size_bytes_) {
      return {};
    }
    RETURN_IF_ERROR(client.run_attempt([&](Operation& operation) {
      return operation.reserve_pages(inode_id_, range.begin, range.end - range.begin);
    }));
    insert_blocks(mapped_, {range.begin, std::min(range.end, size_bytes_)});
    return {};
  }

  Result<void> write_ranges(TestClient& client, const BlockSet& ranges, bool is_write_back) {
    for (int index = 0; index < get_run_count(ranges); ++index) {
      const BlockRun range = get_run(ranges, index);
      RETURN_IF_ERROR(write_range(client, {range.begin, range.end}, is_write_back));
    }
    return {};
  }

  uint64_t get_reserved_bytes() {
    return clients_[0]->get_attributes("/d/file").value().status.reserved_bytes();
  }

  SeededRandom random_{GetParam()};
  SimulatedCluster cluster_{{.seed = GetParam(),
                             .server_count = 1,
                             .shard_count = 1,
                             .edge_count = 0,
                             .capacity_bytes = 4 * kMiB}};
  std::array<TestClient*, 2> clients_ = {&add_writer(cluster_, "/d"), &cluster_.add_client()};
  TestClient& filler_ = add_writer(cluster_, "/filler");
  InodeId filler_id_ = filler_.create_file("/filler/file").value();
  uint64_t filler_bytes_ = 0;
  InodeId inode_id_ = clients_[0]->create_file("/d/file").value();
  // The model. Both sets hold byte offsets.
  uint64_t size_bytes_ = 0;
  BlockSet allocated_;
  BlockSet mapped_;
};
INSTANTIATE_TEST_SUITE_P(Seeds, Reservation, testing::Range<uint64_t>(0, 40));

TEST_P(Reservation, AllocatedAndMappedBytesStayWritableOnAFullFileSystem) {
  for (int count = 0; count < 16; ++count) {
    ASSERT_OK(change_file(*random_.draw_element(clients_)));
  }
  TestClient& mapper = *random_.draw_element(clients_);
  ASSERT_OK(map_range(mapper));
  ASSERT_OK(map_range(mapper));
  for (int count = 0; count < 2; ++count) {
    fill_file_system();
    std::ignore = map_range(mapper);
    ASSERT_OK(free_space(mapper));
  }
  fill_file_system();

  ASSERT_OK(write_ranges(mapper, mapped_, /*is_write_back=*/true));
  mapper.get_client().release_pages(inode_id_);
  for (TestClient* client : clients_) {
    fill_file_system();
    ASSERT_OK(write_ranges(*client, allocated_, /*is_write_back=*/false));
  }
  ASSERT_OK(mapper.set_attributes("/d/file", {.size_bytes = 0}));
  EXPECT_EQ(get_reserved_bytes(), 0);
  ASSERT_OK(mapper.flush_mutations());
  EXPECT_THAT(mapper.check_file_system().value().defects, testing::IsEmpty());
}

// The amount would otherwise depend on which blocks a client has in memory.
TEST_P(Reservation, AmountIsWhatTheUnwrittenBlocksNeed) {
  BlockSet unwritten;
  BlockSet written;
  for (int count = 0; count < 24; ++count) {
    TestClient& client = *random_.draw_element(clients_);
    const uint64_t first_index = random_.draw_below(16);
    BlockRun run{first_index, first_index + random_.draw_between(1, 8)};
    const ByteRange range{run.begin * kBlockBytes, run.end * kBlockBytes};
    if (const uint64_t percentile = random_.draw_below(100); percentile < 30) {
      ASSERT_OK(client.write_file("/d/file", range.begin, std::string(kBlockBytes, 'x')));
      insert_blocks(written, {run.begin, run.begin + 1});
    } else if (percentile < 70) {
      const bool is_zeroing = percentile < 40;
      ASSERT_OK(allocate_range(client, range, {.is_zeroing = is_zeroing}));
      insert_blocks(unwritten, run);
      erase_blocks(written, is_zeroing ? run : BlockRun{});
    } else {
      if (percentile < 85) {
        ASSERT_OK(client.set_attributes("/d/file", {.size_bytes = 32 * kBlockBytes}));
        ASSERT_OK(allocate_range(client, range, kPunch));
      } else {
        ASSERT_OK(client.set_attributes("/d/file", {.size_bytes = range.begin}));
        run.end = UINT64_MAX;
      }
      erase_blocks(unwritten, run);
      erase_blocks(written, run);
    }
    uint64_t block_count = 0;
    for (uint64_t index = 0; index < 32; ++index) {
      block_count += contains_block(unwritten, index) && !contains_block(written, index) ? 1 : 0;
    }
    ASSERT_EQ(get_reserved_bytes(), block_count * get_block_cost(kBlockBytes).bytes) << count;
  }
}

TEST_P(Reservation, AmountStaysExactWithMoreRangesThanListedHoles) {
  constexpr uint64_t kBlockCount = 512;
  SimulatedCluster cluster(
      {.seed = GetParam(), .server_count = 1, .shard_count = 1, .edge_count = 0});
  const std::array clients = {&add_writer(cluster, "/d"), &cluster.add_client()};
  inode_id_ = clients[0]->create_file("/d/file").value();
  ASSERT_OK(allocate_range(*clients[0], {0, kBlockCount * kBlockBytes}, {}));
  std::set<uint64_t> released_indexes;
  for (int count = 0; count < 4 * kMaxHoleCount; ++count) {
    TestClient& client = *random_.draw_element(clients);
    const uint64_t index = *released_indexes.insert(random_.draw_below(kBlockCount)).first;
    const ByteRange range{index * kBlockBytes, (index + 1) * kBlockBytes};
    ASSERT_OK(random_.draw_chance(80) ? allocate_range(client, range, kPunch)
                                      : write_range(client, range));
    ASSERT_EQ(client.get_attributes("/d/file").value().status.reserved_bytes(),
              (kBlockCount - released_indexes.size()) * get_block_cost(kBlockBytes).bytes);
  }
}

// Each round trip outlasts the deferral of a recall, so an append outdates each reply.
TEST(ReservedAmount, OverwriteCompletesBesideAppendsOnASlowLink) {
  SimulatedCluster cluster(
      {.server_count = 1, .shard_count = 1, .edge_count = 0, .wan_link = {.latency = 700ms}});
  TestClient& appender = add_writer(cluster, "/d");
  const InodeId inode_id = appender.create_file("/d/file", make_content(kMiB)).value();
  ASSERT_OK(appender.run_attempt([&](Operation& operation) {
    return operation.allocate_range(inode_id, kGiB, kMiB, {.keeps_size = true});
  }));
  bool is_written = false;
  cluster.add_client().get_client().run_operation([&](Operation& operation) {
    is_written = operation.write_data(inode_id, 0, std::string(kMiB, 'x'), {}).has_value();
  });
  for (int count = 0; count < 600 && !is_written; ++count) {
    appender.get_client().run_operation([inode_id](Operation& operation) {
      std::ignore = operation.write_data(inode_id, 0, "x", {.is_append = true});
    });
    cluster.run_for(100ms);
  }
  ASSERT_TRUE(is_written);
  EXPECT_EQ(appender.get_attributes("/d/file").value().status.reserved_bytes(),
            kMiB / kBlockBytes * get_block_cost(kBlockBytes).bytes);
}

// The grant cannot pay for the overwrite, so it needs a reply that is current.
void check_overwrite_on_full_file_system(uint64_t offset) {
  SimulatedCluster cluster({.server_count = 1,
                            .shard_count = 1,
                            .edge_count = 0,
                            .capacity_bytes = 20 * kBlockBytes,
                            .wan_link = {.latency = 700ms}});
  TestClient& writer = add_writer(cluster, "/d");
  const InodeId inode_id = writer.create_file("/d/file", make_content(kMiB + 1)).value();
  bool is_written = false;
  cluster.add_client().get_client().run_operation([&](Operation& operation) {
    is_written =
        operation.write_data(inode_id, offset, std::string(kMiB - offset, 'x'), {}).has_value();
  });
  for (int count = 0; count < 1200 && !is_written; ++count) {
    writer.get_client().run_operation([inode_id](Operation& operation) {
      std::ignore = operation.write_data(inode_id, kMiB, "x", {});
    });
    cluster.run_for(100ms);
  }
  EXPECT_TRUE(is_written);
  cluster.run_for(60s);
}

TEST(ReservedAmount, OverwriteCompletesBesideOverwritesOnAFullFileSystem) {
  check_overwrite_on_full_file_system(0);
}

TEST(ReservedAmount, UnalignedOverwriteCompletesBesideOverwritesOnAFullFileSystem) {
  check_overwrite_on_full_file_system(1);
}

TEST(ReservedAmount, IsExactlyWhatAnotherMountsShortBlocksAndUnlistedHolesLack) {
  constexpr uint64_t kBlockCount = 4 * uint64_t{kMaxHoleCount};
  SimulatedCluster cluster;
  TestClient& writer = add_writer(cluster, "/d");
  const InodeId inode_id = writer.create_file("/d/file").value();
  for (uint64_t index = 0; index < kBlockCount; index += 2) {
    ASSERT_OK(writer.write_file("/d/file", index * kBlockBytes, "x"));
  }
  TestClient& client = cluster.add_client();
  for (int count = 0; count < 2; ++count) {
    ASSERT_OK(client.run_attempt([&](Operation& operation) {
      return operation.allocate_range(inode_id, 0, kBlockCount * kBlockBytes, {});
    }));
    EXPECT_EQ(client.get_attributes("/d/file").value().status.reserved_bytes(),
              (kBlockCount * get_block_cost(kBlockBytes).bytes) -
                  (kBlockCount / 2 * get_block_cost(1).bytes));
  }
}

}  // namespace
}  // namespace epochfs::client
