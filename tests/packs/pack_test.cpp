// The life of a pack in a simulated cluster.

#include "packs/pack_fixture.h"
#include "placement/placement_fixture.h"
#include "proto/message.pb.h"

namespace epochfs {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;
using testing::IsEmpty;

// All but the first block, in five packs.
constexpr uint64_t kPackedBytes = 20 * kBlockBytes;

class Packs : public testing::Test {
 protected:
  SimulatedCluster& write_file() {
    writer_ = &cluster_.emplace(options_).add_client();
    inode_id_ = writer_->create_file("/file", content_).value();
    EXPECT_THAT(writer_->flush_mutations(), Succeeds());
    cluster_->run_for(1s);
    return *cluster_;
  }

  Result<void> check_file() { return check_file_content(*cluster_, "/file", content_); }
  std::vector<std::string> list_defects() { return writer_->check_file_system().value().defects; }

  void replace_disk(ServerId server_id, SimulatedHost::Disk disk = {}) {
    SimulatedHost& server = cluster_->get_server(server_id);
    server.crash_host();
    server.replace_disk(std::move(disk));
    server.restart_host();
  }

  SimulatedClusterOptions options_ = make_pack_cluster_options();
  std::string content_ = make_random_content(1, kBlockBytes + kPackedBytes);
  std::optional<SimulatedCluster> cluster_;
  TestClient* writer_ = nullptr;
  InodeId inode_id_ = 0;
};

TEST_F(Packs, StoreThreeCopiesUntilTheBlocksAreRemoved) {
  SimulatedCluster& cluster = write_file();
  EXPECT_EQ(count_pack_bytes(cluster), 3 * kPackedBytes);
  ASSERT_OK(check_file());

  content_.resize(7 * kBlockBytes);
  ASSERT_OK(writer_->set_attributes("/file", {.size_bytes = content_.size()}));
  ASSERT_OK(check_file());
  cluster.run_for(1s);
  EXPECT_EQ(count_pack_bytes(cluster), 18 * kBlockBytes);
  EXPECT_THAT(list_defects(), IsEmpty());

  content_.resize(10);
  ASSERT_OK(writer_->set_attributes("/file", {.size_bytes = content_.size()}));
  ASSERT_OK(check_file());
  cluster.run_for(1s);
  EXPECT_EQ(count_pack_bytes(cluster), 0);
  EXPECT_THAT(list_recorded_packs(cluster), IsEmpty());
}

TEST_F(Packs, PartialWritesAreMergedAndPackedAgain) {
  SimulatedCluster& cluster = write_file();
  const std::string data = make_random_content(2, kBlockBytes);
  content_.replace(100'000, data.size(), data).resize(content_.size() - 1000);
  ASSERT_OK(writer_->write_file("/file", 100'000, data));
  ASSERT_OK(writer_->set_attributes("/file", {.size_bytes = content_.size()}));
  ASSERT_OK(check_file());

  cluster.run_for(4s);
  ASSERT_OK(check_file());
  EXPECT_EQ(count_pack_bytes(cluster), 3 * (kPackedBytes - 1000));
  EXPECT_THAT(list_defects(), IsEmpty());
}

TEST_F(Packs, SnapshotKeepsTheSlotsOfADeletedFile) {
  SimulatedCluster& cluster = write_file();
  const uint64_t number = take_snapshot(cluster, "before").value();
  ASSERT_OK(writer_->unlink_file("/file"));
  ASSERT_OK(writer_->flush_mutations());
  cluster.run_for(2s);

  ASSERT_OK(check_snapshot_file(cluster, number, inode_id_, content_));
  EXPECT_THAT(list_defects(), IsEmpty());
  ASSERT_OK(remove_snapshot(cluster, number));
  cluster.run_for(5s);
  EXPECT_EQ(count_pack_bytes(cluster), 0);
}

TEST_F(Packs, HaveNoRecordBeforeAllCopiesAreSynced) {
  SimulatedCluster& cluster = write_file();
  int reply_count = 0;
  std::map<uint64_t, uint64_t> pack_ids;  // By the request id of a write.
  cluster.get_network().set_hooks({.on_send = [&](const Transmission& transmission) {
    const proto::Message& message = transmission.message;
    if (message.pack_request().operation() == proto::PACK_OPERATION_WRITE) {
      pack_ids[message.request_id()] = message.pack_request().pack_id();
    } else if (message.has_pack_reply() && pack_ids.contains(message.request_id())) {
      ++reply_count;
      const SimulatedHost& sender = *cluster.find_host(transmission.sender.get_options().address);
      EXPECT_TRUE(
          sender.find_service(0)->packs->get_disk().packs.contains(pack_ids[message.request_id()]));
    }
  }});
  cluster.get_server(4).stall_background_work(kRootShardId, 500ms);
  ASSERT_OK(writer_->create_file("/second", content_));
  ASSERT_OK(writer_->flush_mutations());
  cluster.get_network().set_hooks({});

  EXPECT_GE(reply_count, 10);
  EXPECT_EQ(count_pack_bytes(cluster), 6 * kPackedBytes);
}

// The file's shard has validated the part, and changes its leader before the part arrives.
TEST_F(Packs, StayPinnedWhileTheirPartIsDelayed) {
  SimulatedCluster& cluster = cluster_.emplace(make_pack_cluster_options(2));
  TestClient& creator = cluster.add_client({.client = {.home_shard_id = 1}});
  ASSERT_EQ(get_shard_id(creator.create_file("/file").value()), 1);
  ASSERT_OK(creator.shut_down());
  writer_ = &cluster.add_client({.client = {.home_shard_id = 0}});
  content_.resize(4 * kBlockBytes);
  ASSERT_OK(writer_->write_file("/file", 0, content_));
  bool is_part_sent = false;
  cluster.get_network().set_hooks({.draw_fault = [&](const Transmission& transmission) {
    is_part_sent = is_part_sent || transmission.message.peer_request().has_apply();
    return DeliveryFault{.is_connection_reset = transmission.message.peer_request().has_apply()};
  }});
  ASSERT_TRUE(cluster.get_world().run_until([&] { return is_part_sent; }));
  SimulatedHost& leader = cluster.wait_for_leader(1);
  leader.crash_host();
  leader.restart_host();
  cluster.run_for(5s);

  EXPECT_THAT(list_recorded_packs(cluster, 1),
              testing::Each(testing::Property(&proto::PackRecord::is_pinned, true)));
  EXPECT_EQ(count_pack_bytes(cluster), 9 * kBlockBytes);
  cluster.get_network().set_hooks({});
  ASSERT_OK(check_file());
  EXPECT_THAT(list_defects(), IsEmpty());
}

TEST_F(Packs, SlowDiskCostsAnotherPack) {
  SimulatedCluster& cluster = write_file();
  cluster.get_server(4).stall_background_work(kRootShardId, 8s);
  writer_->set_timeout(2s);
  ASSERT_OK(writer_->create_file("/second", content_));
  ASSERT_OK(writer_->flush_mutations());
  TestClient& reader = cluster.add_client();
  reader.set_timeout(2s);
  EXPECT_TRUE(reader.read_file("/file") == content_);

  cluster.run_for(10s);
  EXPECT_EQ(count_pack_bytes(cluster), 6 * kPackedBytes);
}

TEST_F(Packs, BatchWithoutEnoughServersIsMigratedLater) {
  options_.server_count = 3;
  SimulatedCluster& cluster = write_file();
  const size_t pack_count = list_recorded_packs(cluster).size();
  cluster.get_server(2).crash_host();
  ASSERT_OK(writer_->create_file("/second", content_));
  ASSERT_OK(writer_->flush_mutations());
  EXPECT_EQ(list_recorded_packs(cluster).size(), pack_count);

  cluster.get_server(2).restart_host();
  cluster.run_for(5s);
  EXPECT_EQ(count_pack_bytes(cluster), 6 * kPackedBytes);
  ASSERT_OK(check_file_content(cluster, "/second", content_));
}

TEST_F(Packs, MigrationOfOlderDataSurvivesPowerLosses) {
  options_.pack_options.is_enabled = false;
  SimulatedCluster& cluster = write_file();
  ASSERT_EQ(count_pack_bytes(cluster), 0);
  for (ServerId server_id = 0; server_id < options_.server_count; ++server_id) {
    cluster.get_server(server_id).get_server_options().packs.is_enabled = true;
  }
  for (const Duration delay : {0ms, 1ms, 2ms}) {
    cluster.crash_all_servers();
    cluster.restart_all_servers();
    cluster.wait_for_leader(kRootShardId);
    cluster.run_for(800ms);
    const uint64_t size_bytes = count_pack_bytes(cluster);
    ASSERT_TRUE(
        cluster.get_world().run_until([&] { return count_pack_bytes(cluster) > size_bytes; }));
    cluster.run_for(delay);
  }
  cluster.crash_all_servers();
  cluster.restart_all_servers();
  cluster.run_for(8s);

  EXPECT_EQ(count_pack_bytes(cluster), 3 * kPackedBytes);
  ASSERT_OK(check_file());
  EXPECT_THAT(list_defects(), IsEmpty());
}

TEST_F(Packs, ServerIsHealthyOnlyOnceItsEmptyOrOldDiskHasAllCopies) {
  SimulatedCluster& cluster = write_file();
  SimulatedHost::Disk old_disk = cluster.get_server(4).back_up_disk();
  content_ = make_random_content(2, content_.size());
  ASSERT_OK(writer_->write_file("/file", 0, content_));
  ASSERT_OK(writer_->flush_mutations());
  replace_disk(4, std::move(old_disk));
  replace_disk(3);
  cluster.get_network().set_hooks({.draw_fault = [](const Transmission& transmission) {
    return DeliveryFault{.is_connection_reset = transmission.message.pack_request().operation() ==
                                                proto::PACK_OPERATION_WRITE};
  }});
  cluster.run_for(3s);
  EXPECT_THAT(cluster.change_membership({}).value().shards(0).healthy_server_ids(),
              testing::UnorderedElementsAre(0, 1, 2));

  cluster.get_network().set_hooks({});
  for (const ServerId server_id : {0, 1, 2}) {
    ASSERT_OK(wait_until_healthy(cluster));
    replace_disk(server_id);
  }
  ASSERT_OK(wait_until_healthy(cluster));
  ASSERT_OK(check_file());
  EXPECT_EQ(count_pack_bytes(cluster), 3 * kPackedBytes);
}

TEST_F(Packs, DrainMovesEvenTheOnlyCopy) {
  options_.server_count = options_.spare_server_count = 1;
  SimulatedCluster& cluster = write_file();
  cluster.get_network().set_hooks({.draw_fault = [](const Transmission& transmission) {
    return DeliveryFault{.is_connection_reset = transmission.message.has_pack_request()};
  }});
  change_servers(cluster, {1}, {0});
  cluster.run_for(10s);
  ASSERT_NE(cluster.get_server(0).find_service(kRootShardId), nullptr);

  cluster.get_network().set_hooks({});
  wait_for_settled_map(cluster);
  cluster.run_for(2s);
  EXPECT_EQ(cluster.get_server(0).find_service(kRootShardId), nullptr);
  ASSERT_OK(check_file());
}

TEST_F(Packs, FileLargerThanAnyServerSurvivesTheLossOfTwoTwice) {
  options_.server_capacity_bytes = 4 * kMiB;
  options_.spare_server_count = 2;
  options_.rebuild_delay = 3s;
  SimulatedCluster& cluster = write_file();
  while (content_.size() < 5 * kMiB) {
    const std::string data = make_random_content(content_.size(), 4 * kBlockBytes);
    ASSERT_OK(writer_->write_file("/file", content_.size(), data));
    content_ += data;
  }
  ASSERT_OK(writer_->flush_mutations());
  EXPECT_THAT(list_defects(), IsEmpty());

  cluster.get_server(0).crash_host();
  cluster.get_server(1).crash_host();
  ASSERT_OK(check_file());
  change_servers(cluster, {5, 6}, {0, 1});
  ASSERT_OK(wait_until_healthy(cluster));
  cluster.get_server(2).crash_host();
  cluster.get_server(3).crash_host();
  ASSERT_OK(check_file());
}

TEST_F(Packs, AcceptedWritesCommitWhenTheServersAreFull) {
  options_.server_capacity_bytes = 2 * kMiB;
  SimulatedCluster& cluster = write_file();
  const std::string data = make_random_content(2, kBlockBytes);
  Result<void> result;
  while ((result = writer_->write_file("/file", content_.size(), data))) {
    content_ += data;
  }

  EXPECT_EQ(result.error().code, std::errc::no_space_on_device);
  ASSERT_OK(check_file());
  EXPECT_GT(content_.size(), options_.server_capacity_bytes * 4 / 3);
  EXPECT_LE(count_pack_bytes(cluster), 5 * options_.server_capacity_bytes);
  EXPECT_THAT(list_defects(), IsEmpty());
}

class DamagedPacks : public Packs {
 protected:
  // Damages the slot `slot_indexes[N]` in copy N of the first pack.
  void damage_copies(const std::vector<size_t>& slot_indexes) {
    const proto::PackRecord pack = list_recorded_packs(write_file()).front();
    for (int index = 0; index < std::ssize(slot_indexes); ++index) {
      damage_stored_range(get_pack_disk(*cluster_, pack.server_ids(index)).packs.at(pack.pack_id()),
                          slot_indexes[index]);
    }
  }
};

TEST_F(DamagedPacks, ReadCombinesTheIntactSlotsOfAllCopies) {
  damage_copies({0, 1, 2});
  ASSERT_OK(check_file());
}

TEST_F(DamagedPacks, CheckReportsEachCopyAndCausesItsRepair) {
  damage_copies({0, 1, 2});
  EXPECT_THAT(
      list_defects(),
      testing::AllOf(testing::SizeIs(3), testing::Each(HasSubstr("is damaged in the data of"))));
  ASSERT_OK(wait_until_healthy(*cluster_));
  EXPECT_THAT(list_defects(), IsEmpty());
}

TEST_F(DamagedPacks, ScrubRepairsWhatNobodyReads) {
  options_.replica_options.scrub_interval = 2s;
  damage_copies({2, 2});
  cluster_->run_for(8s);
  EXPECT_THAT(list_defects(), IsEmpty());
}

TEST_F(DamagedPacks, SlotWithoutAnIntactCopyGivesAnErrorUntilItIsDeleted) {
  damage_copies({1, 1, 1});
  EXPECT_EQ(check_file().error().code, std::errc::io_error);
  EXPECT_THAT(cluster_->change_membership({}).value().shards(0).stores(),
              testing::Contains(testing::Property(&proto::StoreHealth::damaged_interval_count, 1))
                  .Times(3));
  cluster_->run_for(2s);
  EXPECT_EQ(list_defects().size(), 3);

  ASSERT_OK(writer_->unlink_file("/file"));
  ASSERT_OK(writer_->flush_mutations());
  ASSERT_OK(wait_until_healthy(*cluster_));
}

}  // namespace
}  // namespace epochfs
