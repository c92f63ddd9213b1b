#include "client/check/file_system_check.h"
#include "client/check/replica_comparison.h"
#include "client/client_fixture.h"
#include "proto/message.pb.h"
#include "server/participant/record_format.h"
#include "storage/record_store.h"

namespace epochfs::client {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class CheckTest : public testing::Test {
 protected:
  void SetUp() override {
    add_writer(cluster_, "/remote", {.client = {.home_shard_id = 1}});
    directory_id_ = client_.create_directory("/d").value();
    file_id_ = client_.create_file("/d/large", make_content(100 * kKiB)).value();
    ASSERT_OK(client_.create_file("/d/small", "inline"));
    ASSERT_OK(client_.link_file("/d/large", "/remote/link"));
    ASSERT_OK(client_.flush_mutations());
    cluster_.run_for(1s);
  }

  CheckReport run_check() {
    std::optional<Result<CheckReport>> report;
    client_.get_client().check_file_system(
        [&](Result<CheckReport> result) { report = std::move(result); });
    EXPECT_TRUE(cluster_.get_world().run_until([&] { return report.has_value(); }, 60s));
    EXPECT_THAT(report.value(), Succeeds());
    return report->value();
  }

  // Changes the records of shard 0 on some servers, behind Raft's back.
  void damage_records(const std::function<void(storage::RecordStore&)>& damage,
                      std::initializer_list<ServerId> server_ids = {0, 1, 2}) {
    for (const ServerId server_id : server_ids) {
      storage::KeyValueStore& store = *cluster_.get_server(server_id).find_service(0)->store;
      const std::unique_ptr<storage::RecordStore> records = storage::make_record_store(store, kMiB);
      damage(*records);
      store.apply_batch(records->take_write_batch());
    }
  }

  SimulatedCluster cluster_;
  TestClient& client_ = cluster_.add_client({.client = {.home_shard_id = 0}});
  InodeId directory_id_ = 0;
  InodeId file_id_ = 0;
};

TEST_F(CheckTest, AnIntactFileSystemIsClean) {
  const CheckReport report = run_check();
  EXPECT_THAT(report.defects, IsEmpty());
  EXPECT_THAT(report.warnings, IsEmpty());
  EXPECT_EQ(report.object_count, 5);
  EXPECT_EQ(report.compared_replica_count, 6);
  EXPECT_EQ(report.used, client_.get_space_usage()->used);
}

TEST_F(CheckTest, ADeadServerIsOnlyAWarning) {
  cluster_.get_server(0).crash_host();
  const CheckReport report = run_check();
  EXPECT_THAT(report.defects, IsEmpty());
  EXPECT_EQ(report.warnings.size(), 2);
  EXPECT_EQ(report.object_count, 5);
}

TEST_F(CheckTest, ARepeatedStartRequestNamesOtherSnapshots) {
  proto::Message request;
  request.mutable_start_check();
  const auto start_check = [&] {
    return cluster_.send_request(kRootShardId, request).value().replica_check_reply().check_id();
  };
  const uint64_t first_check_id = start_check();
  EXPECT_NE(start_check(), first_check_id);
}

TEST_F(CheckTest, APartThatHasNotReachedItsShardIsOnlyAWarning) {
  cluster_.get_network().set_message_filter(
      [](const auto&, const auto&, const proto::Message& message) {
        return !message.peer_request().has_apply();
      });
  ASSERT_OK(client_.link_file("/d/small", "/remote/small"));
  ASSERT_OK(client_.flush_mutations());

  const CheckReport report = run_check();
  EXPECT_THAT(report.defects, IsEmpty());
  EXPECT_THAT(report.warnings, ElementsAre(HasSubstr("being applied")));
}

TEST_F(CheckTest, FindsADanglingNameInADirectoryWithAPendingPart) {
  cluster_.get_network().set_message_filter(
      [](const auto&, const auto&, const proto::Message& message) {
        return !message.peer_request().has_apply();
      });
  ASSERT_OK(client_.link_file("/d/small", "/remote/small"));
  ASSERT_OK(client_.flush_mutations());
  damage_records([&](storage::RecordStore& records) {
    records.erase_record(server::encode_inode_key(file_id_));
  });
  EXPECT_THAT(run_check().defects, Contains(HasSubstr("match no parent pointer")).Times(2));
}

TEST_F(CheckTest, FindsAMissingEntry) {
  damage_records([&](storage::RecordStore& records) {
    records.erase_record(server::encode_entry_key(directory_id_, "small"));
  });
  EXPECT_THAT(run_check().defects,
              ElementsAre(HasSubstr("entry_count=2"), HasSubstr("match no entry"),
                          HasSubstr("but the counters say")));
}

TEST_F(CheckTest, FindsAMissingObjectWithItsBlocksAndRemoteEntry) {
  damage_records([&](storage::RecordStore& records) {
    records.erase_record(server::encode_inode_key(file_id_));
  });
  const std::vector<std::string> defects = run_check().defects;
  EXPECT_THAT(defects, Contains(HasSubstr("does not exist")).Times(2));
  EXPECT_THAT(defects, Contains(HasSubstr("match no parent pointer")).Times(2));
}

TEST_F(CheckTest, FindsACycle) {
  damage_records([&](storage::RecordStore& records) {
    proto::Object record;
    ASSERT_OK(server::decode_inode_record(
        *records.get_value(server::encode_inode_key(directory_id_)), record));
    record.mutable_access()->set_parent_ids(0, directory_id_);
    records.put_record(server::encode_inode_key(directory_id_), record.SerializeAsString());
  });
  EXPECT_THAT(run_check().defects, Contains(HasSubstr("cycle")));
}

TEST_F(CheckTest, FindsAReplicaThatDiffers) {
  damage_records(
      [&](storage::RecordStore& records) {
        records.put_record(server::encode_record_key(server::RecordPrefix::kBlock, {file_id_, 0}),
                           make_content(64 * kKiB, 2));
      },
      {2});
  EXPECT_THAT(run_check().defects, ElementsAre(HasSubstr("server_id=2 differs")));
}

TEST_F(CheckTest, BlamesNoIntactReplicaIfTheCheckedOneDiffers) {
  damage_records(
      [&](storage::RecordStore& records) {
        records.put_record(server::encode_record_key(server::RecordPrefix::kBlock, {file_id_, 0}),
                           make_content(64 * kKiB, 2));
      },
      {0});
  EXPECT_THAT(run_check().defects, ElementsAre(HasSubstr("the replica on server_id=0 differs")));
}

TEST(ReplicaComparison, MajorityOfCopiesIsWrong) {
  CheckReport report;
  compare_replicas(0,
                   {{0, "wrong", proto::STORE_ORIGIN_OLD_REPAIR},
                    {1, "wrong", proto::STORE_ORIGIN_UNKNOWN},
                    {2, "right", proto::STORE_ORIGIN_LOG}},
                   report);
  EXPECT_THAT(report.defects, ElementsAre(HasSubstr("the replica on server_id=0 differs"),
                                          HasSubstr("the replica on server_id=1 differs")));
}

TEST(ReplicaComparison, UndecidableDifferenceBlamesNoReplica) {
  for (const proto::StoreOrigin origin : {proto::STORE_ORIGIN_UNKNOWN, proto::STORE_ORIGIN_LOG}) {
    CheckReport report;
    compare_replicas(0, {{0, "a", origin}, {1, "b", origin}, {2, "a", proto::STORE_ORIGIN_UNKNOWN}},
                     report);
    EXPECT_THAT(report.defects, ElementsAre(HasSubstr("server_ids={[0, 2], [1]}")));
  }
}

TEST(ReplicaComparison, OldRepairWithoutAPeerIsReported) {
  CheckReport report;
  compare_replicas(3, {{0, "a", proto::STORE_ORIGIN_OLD_REPAIR}}, report);
  EXPECT_THAT(report.warnings, ElementsAre(HasSubstr("shard-3/current/store")));
}

TEST(RemoteLinks, ACycleAcrossShardsIsADefect) {
  std::vector<proto::RemoteLink> links;
  for (const ShardId shard_id : {0U, 1U}) {
    for (const int count : {1, -1}) {
      proto::RemoteLink& link = links.emplace_back();
      link.set_parent_id(make_id(shard_id, 5));
      link.set_child_id(make_id(1 - shard_id, 5));
      link.set_count(count);
      link.set_top_id(count > 0 ? link.parent_id() : 0);
    }
  }
  EXPECT_THAT(find_remote_link_defects(links), ElementsAre(HasSubstr("cycle"), HasSubstr("cycle")));
}

}  // namespace
}  // namespace epochfs::client
