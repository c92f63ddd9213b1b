// Large writes and snapshots while servers fail. --gtest_random_seed selects further seeds.

#include <array>
#include <set>

#include "packs/pack_fixture.h"
#include "placement/placement_fixture.h"
#include "proto/message.pb.h"

namespace epochfs {
namespace {

using namespace std::chrono_literals;

constexpr ShardId kShardCount = 2;
constexpr int kRoundCount = 6;

class PackFaults : public testing::TestWithParam<uint64_t> {
 protected:
  struct File {
    std::string path;
    InodeId inode_id = 0;
    std::string content;
  };

  SimulatedClusterOptions draw_options() {
    SimulatedClusterOptions options = make_pack_cluster_options(kShardCount);
    options.seed = random_.draw_number();
    options.server_count = random_.draw_chance(70) ? 5 : 3;
    options.spare_server_count = 1;
    options.lease_duration = 60s;
    options.slice_record_count = random_.draw_chance(50) ? 2 : options.slice_record_count;
    options.pack_options.max_slot_count = random_.draw_between(1, 4);
    options.pack_options.migration_interval = 200ms;
    options.replica_options.scrub_interval = 3s;
    return options;
  }

  Result<void> change_file() {
    File& file = files_[random_.draw_below(kShardCount)];
    TestClient& writer = *random_.draw_element(writers_);
    const uint64_t offset = (random_.draw_below(6) * kBlockBytes) +
                            (random_.draw_chance(50) ? 0 : random_.draw_below(kBlockBytes));
    if (random_.draw_chance(15)) {
      file.content.resize(offset);
      RETURN_IF_ERROR(writer.set_attributes(file.path, {.size_bytes = offset}));
    } else {
      std::string data =
          make_random_content(random_.draw_number(), random_.draw_between(1, 4 * kBlockBytes));
      data.append(random_.draw_below(kBlockBytes), 'c');
      file.content.resize(std::max(file.content.size(), offset + data.size()));
      file.content.replace(offset, data.size(), data);
      RETURN_IF_ERROR(writer.write_file(file.path, offset, data));
    }
    return writer.flush_mutations();
  }

  // Any servers lose their power, and a minority of them their disks.
  void crash_servers() {
    size_t disk_count = cluster_.get_options().server_count / 2;
    const bool is_total = random_.draw_chance(40);
    for (const ServerId server_id : server_ids_) {
      if (!is_total && random_.draw_chance(60)) {
        continue;
      }
      SimulatedHost& server = cluster_.get_server(server_id);
      server.crash_host(random_.draw_chance(50) ? CrashKind::kKill : CrashKind::kPowerLoss);
      if (disk_count != 0 && random_.draw_chance(40)) {
        --disk_count;
        server.replace_disk(random_.draw_chance(50) ? backups_[server_id] : SimulatedHost::Disk());
      } else {
        backups_[server_id] = server.back_up_disk();
      }
      cluster_.get_world().schedule_task(random_.draw_duration(0s, 2s),
                                         [&server] { server.restart_host(); });
    }
  }

  // Random times would seldom fall between the steps of a write.
  void crash_servers_after_messages(uint64_t message_count) {
    remaining_message_count_ = message_count;
    cluster_.get_network().set_hooks({.on_delivery = [this](const Transmission& transmission) {
      const proto::Message& message = transmission.message;
      if ((message.has_pack_request() || message.has_pack_reply() || message.has_commit_reply() ||
           message.peer_reply().has_validate()) &&
          remaining_message_count_-- == 0) {
        cluster_.get_world().schedule_task(random_.draw_duration(0s, 5ms),
                                           [this] { crash_servers(); });
      }
    }});
  }

  Result<void> damage_copies() {
    const auto shard_id = static_cast<ShardId>(random_.draw_below(kShardCount));
    for (const proto::PackRecord& pack : list_recorded_packs(cluster_, shard_id)) {
      const ServerId intact_id = pack.server_ids(static_cast<int>(random_.draw_below(3)));
      for (const ServerId server_id : pack.server_ids()) {
        auto& packs = get_pack_disk(cluster_, server_id, shard_id).packs;
        if (const auto copy = packs.find(pack.pack_id());
            copy != packs.end() && server_id != intact_id) {
          damage_stored_range(copy->second, random_.draw_below(copy->second.size()));
        }
      }
    }
    RETURN_IF_ERROR(check_contents());
    RETURN_IF_ERROR(writers_[0]->check_file_system());
    return wait_until_healthy(cluster_);
  }

  Result<void> replace_server() {
    const ServerId spare_id = cluster_.get_options().server_count;
    if (!contains_server(server_ids_, spare_id)) {
      ServerId& server_id = server_ids_[random_.draw_below(server_ids_.size())];
      change_servers(cluster_, {spare_id}, {std::exchange(server_id, spare_id)});
    }
    return change_file();
  }

  Result<void> replace_snapshot() {
    if (snapshot_number_ != 0) {
      RETURN_IF_ERROR(remove_snapshot(cluster_, snapshot_number_));
    }
    ASSIGN_OR_RETURN(snapshot_number_,
                     take_snapshot(cluster_, fmt::format("after{}", snapshot_number_)));
    snapshot_files_ = files_;
    return {};
  }

  Result<void> check_contents() {
    for (const File& file : files_) {
      RETURN_IF_ERROR(check_file_content(cluster_, file.path, file.content));
    }
    for (const File& file : snapshot_files_) {
      RETURN_IF_ERROR(check_snapshot_file(cluster_, snapshot_number_, file.inode_id, file.content));
    }
    return {};
  }

  Result<void> run_round() {
    if (random_.draw_chance(30)) {
      RETURN_IF_ERROR(replace_snapshot());
    } else if (random_.draw_chance(25)) {
      RETURN_IF_ERROR(damage_copies());
    } else if (random_.draw_chance(25)) {
      RETURN_IF_ERROR(replace_server());
    }
    crash_servers_after_messages(random_.draw_below(20));
    for (int count = 0; count < 3; ++count) {
      RETURN_IF_ERROR(change_file());
    }
    cluster_.run_for(random_.draw_duration(0s, 500ms));
    cluster_.get_network().set_hooks({});
    cluster_.run_for(10ms);
    RETURN_IF_ERROR(check_contents());
    return wait_until_healthy(cluster_);
  }

  SeededRandom random_{GetParam() + (uint64_t{1000} * GTEST_FLAG_GET(random_seed))};
  SimulatedCluster cluster_{draw_options()};
  std::vector<ServerId> server_ids_ = list_host_ids(cluster_.get_cluster_map().shards(0));
  std::map<ServerId, SimulatedHost::Disk> backups_;
  uint64_t remaining_message_count_ = 0;
  std::vector<TestClient*> writers_;  // These two are indexed by shard id.
  std::vector<File> files_;
  uint64_t snapshot_number_ = 0;
  std::vector<File> snapshot_files_;
};

TEST_P(PackFaults, LoseNoDataAndLeaveNoGarbage) {
  for (ShardId shard_id = 0; shard_id < kShardCount; ++shard_id) {
    TestClient& writer = cluster_.add_client({.client = {.home_shard_id = shard_id}});
    const std::string path = fmt::format("/{}", shard_id);
    writers_.push_back(&writer);
    files_.push_back({path, writer.create_file(path).value(), ""});
    ASSERT_OK(writer.flush_mutations());
  }
  for (int round = 0; round < kRoundCount; ++round) {
    ASSERT_OK(run_round()) << "round=" << round;
    ASSERT_THAT(writers_[0]->check_file_system().value().defects, testing::IsEmpty());
  }

  ASSERT_OK(replace_snapshot());
  ASSERT_OK(remove_snapshot(cluster_, snapshot_number_));
  for (ShardId shard_id = 0; shard_id < kShardCount; ++shard_id) {
    // A shard looks for unrecorded files only once it has had a pack.
    ASSERT_OK(writers_[shard_id]->write_file(files_[shard_id].path, 0,
                                             std::string(2 * kBlockBytes, 'x')));
    ASSERT_OK(writers_[shard_id]->flush_mutations());
    ASSERT_OK(writers_[shard_id]->unlink_file(files_[shard_id].path));
    ASSERT_OK(writers_[shard_id]->shut_down());
  }
  cluster_.crash_all_servers(CrashKind::kKill);
  cluster_.restart_all_servers();
  cluster_.run_for(8s);
  EXPECT_EQ(count_pack_bytes(cluster_), 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, PackFaults, testing::Range<uint64_t>(0, 12));

}  // namespace
}  // namespace epochfs
