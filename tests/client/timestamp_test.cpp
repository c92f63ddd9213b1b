#include <cstdlib>

#include "client/client_fixture.h"

namespace epochfs {
namespace {

class Timestamps : public testing::Test {
 protected:
  static constexpr Duration kMaxError = 50ms;  // One round trip.

  // Writes to the file and returns its modification time.
  static int64_t edit_file(TestClient& client, std::string_view path) {
    EXPECT_THAT(client.write_file(path, 0, "edit"), Succeeds());
    return client.get_attributes(path).value().status.modification_time_ns();
  }

  int64_t get_true_time_ns() const { return reference_process_.get_wall_time_ns(); }

  Duration get_error(int64_t time_ns) { return Duration(std::abs(time_ns - get_true_time_ns())); }

  TestClient& add_editor(const std::string& path, ShardId home_shard_id = 0) {
    TestClient& client = cluster_.add_client({.client = {.home_shard_id = home_shard_id}});
    EXPECT_THAT(client.create_file(path), Succeeds());
    return client;
  }

  SimulatedCluster cluster_{{.max_clock_drift_ppm = 0}};
  SimulatedProcess& reference_process_ = cluster_.add_raw_client();
};

TEST_F(Timestamps, ASynchronizedClientUsesItsOwnTime) {
  TestClient& client = add_editor("/file");
  edit_file(client, "/file");
  cluster_.run_for(10s);
  EXPECT_EQ(edit_file(client, "/file"), client.get_process().get_wall_time_ns());
}

TEST_F(Timestamps, AWrongClockAffectsNotEvenTheFirstMutation) {
  for (const Duration skew : {Duration(-24h), Duration(-5s), Duration(5s), Duration(24h)}) {
    TestClient& client = cluster_.add_client();
    client.get_process().step_wall_clock(skew);
    const std::string path = fmt::format("/{}", skew.count());
    const int64_t start_time_ns = get_true_time_ns();
    ASSERT_OK(client.create_object(path, {}));
    const int64_t time_ns = client.get_attributes(path)->status.modification_time_ns();
    EXPECT_GT(time_ns, start_time_ns);
    EXPECT_LT(time_ns, get_true_time_ns() + kMaxError.count());
  }
}

TEST_F(Timestamps, TheyIncreaseWhileTheLocalClockSteps) {
  TestClient& client = add_editor("/file");
  int64_t previous_time_ns = edit_file(client, "/file");
  for (const Duration step : {Duration(1h), Duration(-2h), Duration(1h), Duration(-5ms)}) {
    client.get_process().step_wall_clock(step);
    ASSERT_OK(client.set_attributes("/file", {.modification_time_ns = client::kCurrentTime}));
    const int64_t time_ns = client.get_attributes("/file")->status.modification_time_ns();
    EXPECT_GT(time_ns, std::exchange(previous_time_ns, time_ns));
    EXPECT_LT(get_error(time_ns), kMaxError);
  }
}

TEST_F(Timestamps, TheyAreCurrentAfterASuspend) {
  TestClient& client = add_editor("/file");
  client.get_process().step_wall_clock(-1h);
  ASSERT_OK(client.flush_mutations());
  for (const Duration duration : {Duration(10s), Duration(100s)}) {
    client.get_process().pause_process();
    cluster_.run_for(duration);
    client.get_process().resume_process();
    EXPECT_LT(get_error(edit_file(client, "/file")), kMaxError);
    ASSERT_OK(client.flush_mutations());
  }
}

TEST_F(Timestamps, AnEditFollowsAnOutputFromAServerWhoseClockIsAhead) {
  cluster_.run_for(10s);  // The shards move to their preferred leaders.
  ASSERT_NE(cluster_.find_leader(0), cluster_.find_leader(1));
  cluster_.wait_for_leader(1).step_wall_clock(3s);
  TestClient& editor = add_editor("/source", 0);
  TestClient& builder = add_editor("/output", 1);
  const int64_t output_time_ns = edit_file(builder, "/output");
  ASSERT_GT(get_error(output_time_ns), 2s);
  ASSERT_OK(editor.get_attributes("/output"));
  EXPECT_GT(edit_file(editor, "/source"), output_time_ns);
}

TEST_F(Timestamps, TheyIncreaseAcrossALeaderWhoseClockIsBehind) {
  cluster_.wait_for_leader(0).step_wall_clock(4s);
  TestClient& client = add_editor("/file");
  int64_t previous_time_ns = edit_file(client, "/file");
  cluster_.wait_for_leader(0).crash_host();
  for (int step_index = 0; step_index < 100; ++step_index) {
    cluster_.run_for(100ms);
    const int64_t time_ns = edit_file(client, "/file");
    EXPECT_GT(time_ns, std::exchange(previous_time_ns, time_ns));
  }
  EXPECT_LT(get_error(previous_time_ns), kMaxError);
}

TEST_F(Timestamps, TheyRecoverFromAServerClockThatWasFarAhead) {
  cluster_.wait_for_leader(0).step_wall_clock(24h);
  TestClient& writer = add_editor("/file");
  cluster_.wait_for_leader(0).step_wall_clock(-24h);
  cluster_.run_for(5s);
  EXPECT_LT(get_error(edit_file(add_editor("/other"), "/file")), kMaxError);
  EXPECT_LT(get_error(edit_file(writer, "/file")), kMaxError);
}

TEST_F(Timestamps, AnExplicitFutureTimeDoesNotMoveTheClock) {
  TestClient& writer = add_editor("/file");
  const int64_t future_time_ns = edit_file(writer, "/file") + Duration(5s).count();
  ASSERT_OK(writer.set_attributes("/file", {.modification_time_ns = future_time_ns}));
  EXPECT_LT(get_error(edit_file(add_editor("/other"), "/file")), kMaxError);
}

}  // namespace
}  // namespace epochfs
