#include "support/simulated_world.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <memory>
#include <optional>
#include <vector>

#include "proto/message.pb.h"

namespace epochfs {
namespace {

using std::chrono::hours;
using std::chrono::milliseconds;
using std::chrono::seconds;
using testing::ElementsAre;

class SimulatedConnection : public testing::Test {
 protected:
  SimulatedConnection() {
    world_.get_network().set_default_link({.latency = milliseconds(1), .jitter = milliseconds(50)});
    server_.set_accept_handler([this](std::unique_ptr<Connection> connection) {
      accepted_ = std::move(connection);
      accepted_->set_handlers(
          {[this](const proto::Message& message) { received_ids_.push_back(message.request_id()); },
           [](const Error&) {}});
    });
    connection_ = client_.connect({.address = "server"});
    connection_->set_handlers(
        {[](const proto::Message&) {}, [this](const Error& error) { close_reason_ = error.code; }});
    world_.run_for(seconds(1));
  }

  void send_message(uint64_t request_id) {
    proto::Message message;
    message.set_request_id(request_id);
    connection_->send_message(message);
  }

  SimulatedWorld world_{1};
  SimulatedProcess& server_ = world_.add_process({.address = "server"});
  SimulatedProcess& client_ = world_.add_process({.address = "client"});
  std::unique_ptr<Connection> accepted_;
  std::unique_ptr<Connection> connection_;
  std::vector<uint64_t> received_ids_;
  std::optional<std::errc> close_reason_;
};

TEST_F(SimulatedConnection, KeepsOrderAcrossJitterAndAShortCut) {
  send_message(1);
  send_message(2);
  world_.get_network().cut_one_way("client", "server");
  send_message(3);
  world_.run_for(seconds(1));
  EXPECT_THAT(received_ids_, ElementsAre());

  world_.get_network().heal_all_cuts();
  world_.run_for(hours(1));
  EXPECT_THAT(received_ids_, ElementsAre(1, 2, 3));
  EXPECT_EQ(close_reason_, std::nullopt);
}

TEST_F(SimulatedConnection, CostsNoEventsWhileIdle) {
  const uint64_t event_count = world_.get_scheduler().get_event_count();
  world_.run_for(hours(1));
  EXPECT_EQ(world_.get_scheduler().get_event_count(), event_count);
}

TEST_F(SimulatedConnection, IsResetWhenThePeerIsKilled) {
  server_.crash_process(CrashKind::kKill);
  world_.run_for(seconds(10));
  EXPECT_EQ(close_reason_, std::errc::connection_reset);
}

TEST_F(SimulatedConnection, TimesOutWhenThePeerLosesPower) {
  server_.crash_process(CrashKind::kPowerLoss);
  world_.run_for(seconds(10));
  EXPECT_EQ(close_reason_, std::errc::timed_out);
}

TEST_F(SimulatedConnection, TimesOutWhileThePeerIsPaused) {
  server_.pause_process();
  send_message(1);
  world_.run_for(seconds(10));
  EXPECT_EQ(close_reason_, std::errc::timed_out);
  EXPECT_THAT(received_ids_, ElementsAre());

  server_.resume_process();
  world_.run_for(seconds(1));
  EXPECT_THAT(received_ids_, ElementsAre(1));
}

TEST_F(SimulatedConnection, IsClosedByAnOversizedMessage) {
  proto::Message message;
  message.mutable_commit_request()->mutable_change_set()->resize(kMaxMessageBytes);
  connection_->send_message(std::move(message));
  world_.run_for(seconds(1));
  EXPECT_EQ(close_reason_, std::errc::message_size);
}

TEST_F(SimulatedConnection, WorkDelaysTheMessagesThatFollowIt) {
  world_.get_scheduler().set_work_costs({.read = seconds(1)});
  client_.post_task([&] {
    send_message(1);
    client_.get_work_meter().charge_work({.read_count = 2});
    send_message(2);
  });

  world_.run_for(seconds(2));
  EXPECT_THAT(received_ids_, ElementsAre(1));
  world_.run_for(seconds(1));
  EXPECT_THAT(received_ids_, ElementsAre(1, 2));
}

TEST_F(SimulatedConnection, StallMessagePrecedesTheMessagesOfALongTask) {
  const auto stall_message = std::make_shared<proto::Message>();
  stall_message->set_request_id(7);
  client_.post_task([&] {
    connection_->set_stall_message(stall_message);
    client_.occupy_thread(kStallMessageInterval * 5 / 2);
    send_message(1);
    client_.post_task([&] { connection_->set_stall_message(nullptr); });
  });

  world_.run_for(seconds(5));
  EXPECT_THAT(received_ids_, ElementsAre(7, 7, 1));
}

TEST(SimulatedWork, DelaysTheTasksOfItsThreadInOrder) {
  SimulatedWorld world(1);
  world.get_scheduler().set_work_costs({.read = seconds(1)});
  SimulatedProcess& busy = world.add_process({.address = "busy"});
  SimulatedProcess& idle = world.add_process({.address = "idle"});
  std::vector<Duration> run_times;
  const auto make_task = [&](SimulatedProcess& process, uint64_t read_count) {
    return [&, read_count] {
      run_times.push_back(world.get_elapsed_time());
      process.get_work_meter().charge_work({.read_count = read_count});
    };
  };
  busy.post_task(make_task(busy, 5));
  busy.start_timer(seconds(2), make_task(busy, 0));
  busy.start_timer(seconds(1), make_task(busy, 2));
  idle.start_timer(seconds(3), make_task(idle, 0));

  world.run_for(seconds(10));
  EXPECT_THAT(run_times, ElementsAre(seconds(0), seconds(3), seconds(5), seconds(7)));
}

TEST(SimulatedWork, InTheBackgroundDelaysOnlyItsCompletion) {
  SimulatedWorld world(1);
  world.get_scheduler().set_work_costs({.read = seconds(1)});
  SimulatedProcess& process = world.add_process({.address = "server"});
  bool is_done = false;
  bool has_timer_fired = false;
  process.run_in_background([&] { process.get_work_meter().charge_work({.read_count = 5}); },
                            [&] { is_done = true; });
  process.start_timer(seconds(1), [&] { has_timer_fired = true; });

  world.run_for(seconds(4));
  EXPECT_TRUE(has_timer_fired);
  EXPECT_FALSE(is_done);
  world.run_for(seconds(2));
  EXPECT_TRUE(is_done);
}

TEST(SimulatedClock, TimerFollowsTheDriftingClock) {
  SimulatedWorld world(1);
  SimulatedProcess& process = world.add_process({.address = "slow", .clock_drift_ppm = -200'000});
  const TimePoint start_time = process.get_time();
  bool has_fired = false;
  process.start_timer(seconds(8), [&] { has_fired = true; });

  ASSERT_TRUE(world.run_until([&] { return has_fired; }));
  EXPECT_EQ(process.get_time() - start_time, seconds(8));
  EXPECT_EQ(world.get_elapsed_time(), seconds(10));
}

TEST(SimulatedCrash, DropsAllCallbacks) {
  SimulatedWorld world(1);
  SimulatedProcess& process = world.add_process({.address = "server"});
  int callback_count = 0;
  const Task count_callback = [&] { ++callback_count; };
  process.post_task(count_callback);
  process.start_timer(seconds(1), count_callback);
  process.run_in_background(count_callback, count_callback);

  process.crash_process();
  process.restart_process();
  world.run_for(seconds(10));
  EXPECT_EQ(callback_count, 0);
}

}  // namespace
}  // namespace epochfs
