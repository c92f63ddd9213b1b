// A reader stops answering while it is idle, or suspends its session.
#include "client/client_fixture.h"

namespace epochfs {
namespace {

class IdleSession : public testing::Test {
 protected:
  IdleSession() {
    EXPECT_THAT(writer.create_file("/include/api.h", "old"), Succeeds());
    EXPECT_EQ(reader.read_file("/include/api.h"), "old");
  }

  Duration measure_write() {
    const TimePoint start_time = writer.get_process().get_time();
    EXPECT_THAT(writer.write_file("/include/api.h", 0, "new"), Succeeds());
    return writer.get_process().get_time() - start_time;
  }

  Result<void> suspend_reader() {
    std::optional<Result<void>> outcome;
    reader.get_client().suspend_session({}, [&](const Result<void>& result) { outcome = result; });
    EXPECT_TRUE(cluster.get_world().run_until([&] { return outcome.has_value(); }));
    return outcome.value();
  }

  SimulatedCluster cluster;
  TestClient& writer = add_writer(cluster, "/include", {.client = {.home_shard_id = 0}});
  TestClient& reader =
      cluster.add_client({.client = {.home_shard_id = 1, .session_idle_timeout = 5s}});
};

TEST_F(IdleSession, LosesOnlyTheRecalledLeasesInACut) {
  const SessionId session_id = reader.get_status().session_id;
  cluster.run_for(10s);
  cluster.isolate_host(reader.get_address());
  EXPECT_LT(measure_write(), 6s);
  ASSERT_OK(writer.rename_path("/include/api.h", "/include/new.h"));
  cluster.heal_all_cuts();
  EXPECT_EQ(reader.read_file("/include/new.h"), "new");
  EXPECT_EQ(reader.get_status().session_id, session_id);
}

TEST_F(IdleSession, ServesNoCallInACut) {
  cluster.run_for(10s);
  cluster.isolate_host(reader.get_address());
  reader.set_timeout(1s);
  EXPECT_THAT(reader.read_file("/include/api.h"), FailsWith(std::errc::timed_out));
}

TEST_F(IdleSession, KeepsItsLeasesWhileItsUpperCacheMayUseThem) {
  const Duration cache_timeout = reader.get_client().begin_cache_timeout();
  cluster.run_for(7600ms);
  cluster.isolate_host(reader.get_address());
  EXPECT_THAT(measure_write(),
              testing::AllOf(testing::Gt(cache_timeout - 7600ms), testing::Lt(8s)));
}

TEST_F(IdleSession, KeepsItsLeasesAfterItsNextCall) {
  cluster.run_for(20s);
  EXPECT_EQ(reader.read_file("/include/api.h"), "old");
  cluster.isolate_host(reader.get_address());
  EXPECT_GT(measure_write(), 20s);
}

TEST_F(IdleSession, DoesNotStartWithAnOpenFile) {
  reader.get_client().add_reference(reader.get_attributes("/include/api.h")->inode_id);
  cluster.run_for(20s);
  cluster.isolate_host(reader.get_address());
  EXPECT_GT(measure_write(), 20s);
}

TEST_F(IdleSession, KeepsItsExclusiveLeases) {
  ASSERT_OK(reader.create_file("/include/own.h", "own"));
  const InodeId file_id = reader.get_attributes("/include/own.h")->inode_id;
  cluster.run_for(20s);
  cluster.isolate_host(reader.get_address());
  writer.set_timeout(20s);
  EXPECT_THAT(writer.run_attempt([&](client::Operation& operation) {
    return operation.write_data(file_id, 0, "new", {});
  }),
              FailsWith(std::errc::timed_out));
}

TEST_F(IdleSession, LearnsOfARevocationFromANewCoordinator) {
  cluster.run_for(10s);
  cluster.isolate_host(reader.get_address());
  EXPECT_LT(measure_write(), 6s);
  cluster.wait_for_leader(1).crash_host();
  cluster.heal_all_cuts();
  EXPECT_EQ(reader.read_file("/include/api.h"), "new");
}

TEST_F(IdleSession, DelaysNobodyAfterASuspend) {
  ASSERT_OK(reader.create_file("/main.c", "edited"));
  ASSERT_OK(suspend_reader());
  cluster.run_for(1s);
  cluster.isolate_host(reader.get_address());
  writer.set_timeout(1s);
  measure_write();
  EXPECT_EQ(writer.read_file("/main.c"), "edited");

  cluster.heal_all_cuts();
  reader.get_client().resume_session();
  reader.set_timeout(5s);
  EXPECT_EQ(reader.read_file("/include/api.h"), "new");
}

TEST_F(IdleSession, ResumesByItselfAfterTheLongestSuspend) {
  ASSERT_OK(suspend_reader());
  cluster.run_for(31s);
  EXPECT_NE(reader.get_status().session_id, 0);
  EXPECT_EQ(reader.read_file("/include/api.h"), "old");
}

TEST_F(IdleSession, IsNotSuspendedWithWritablePages) {
  const InodeId file_id = reader.get_attributes("/include/api.h")->inode_id;
  ASSERT_OK(reader.run_attempt(
      [&](client::Operation& operation) { return operation.reserve_pages(file_id, 0, 3); }));
  EXPECT_THAT(suspend_reader(), FailsWith(std::errc::device_or_resource_busy));
}

}  // namespace
}  // namespace epochfs
