#include <gmock/gmock.h>

#include <latch>
#include <thread>

#include "net/test_network.h"

namespace epochfs::net {
namespace {

using namespace std::chrono_literals;

class RuntimeTest : public testing::Test {
 protected:
  TestNetwork network;
  BlockingQueue<int> events;
  TestNode node{network.make_node_options("node", proto::ROLE_SERVER)};
  ThreadedRuntime& runtime = node.get_runtime();
};

TEST_F(RuntimeTest, PostedTasksRunInOrderAfterThePostingFunction) {
  std::function<void(int)> post_event = [&](int event) {
    runtime.post_task([&, event] {
      if (event < 100) {
        post_event(event + 2);
      }
      events.push_value(event);
    });
  };
  runtime.run_serialized([&] {
    post_event(1);
    post_event(2);
    events.push_value(0);
  });
  for (int expected = 0; expected <= 101; ++expected) {
    ASSERT_EQ(events.wait_for_value(), expected);
  }
}

TEST_F(RuntimeTest, FunctionsTasksTimersAndCompletionsAreSerialized) {
  constexpr int kThreadCount = 4;
  constexpr int kIterationCount = 2000;
  int call_count = 0;
  const Task count_call = [&] {
    if (++call_count == 4 * kThreadCount * kIterationCount) {
      events.push_value(call_count);
    }
  };
  const auto submit_calls = [&] {
    for (int iteration = 0; iteration < kIterationCount; ++iteration) {
      runtime.run_serialized([&] {
        runtime.run_serialized(count_call);
        runtime.post_task(count_call);
        runtime.start_timer(10us, count_call);
        runtime.run_in_background([] {}, count_call);
      });
    }
  };
  std::vector<std::jthread> threads(kThreadCount);
  std::ranges::generate(threads, [&] { return std::jthread(submit_calls); });
  EXPECT_EQ(events.wait_for_value(), 32'000);
}

TEST_F(RuntimeTest, TimersRunWhileAnotherThreadRetakesTheMutexInALoop) {
  std::atomic<bool> has_expired = false;
  runtime.run_serialized([&] { runtime.start_timer(1ms, [&] { has_expired = true; }); });
  int call_count = 0;
  for (; !has_expired && call_count < 2000; ++call_count) {
    runtime.run_serialized([] { std::this_thread::sleep_for(5ms); });
  }
  EXPECT_TRUE(has_expired) << "call_count=" << call_count;
}

TEST_F(RuntimeTest, PollingEndsByItselfAndRunsTimersMeanwhile) {
  runtime.run_serialized([&] {
    runtime.start_timer(1ms, [&] {
      runtime.start_polling(20ms);
      runtime.start_timer(1ms, [&] { events.push_value(1); });
      runtime.start_timer(30ms, [&] { events.push_value(runtime.is_polling() ? 0 : 2); });
    });
  });
  EXPECT_EQ(events.wait_for_value(), 1);
  EXPECT_EQ(events.wait_for_value(), 2);
}

TEST_F(RuntimeTest, TimersExpireInDeadlineOrderUnlessCancelled) {
  runtime.run_serialized([&] {
    runtime.start_timer(Duration::max(), [&] { events.push_value(-1); });
    runtime.cancel_timer(runtime.start_timer(1ms, [&] { events.push_value(-2); }));
    runtime.start_timer(-1s, [&] { events.push_value(1); });
    runtime.start_timer(20ms, [&, earliest_time = runtime.get_time() + 20ms] {
      events.push_value(runtime.get_time() >= earliest_time ? 2 : -3);
      runtime.start_timer(0s, [&] { events.push_value(3); });
    });
  });
  for (const int expected : {1, 2, 3}) {
    EXPECT_EQ(events.wait_for_value(), expected);
  }
}

TEST_F(RuntimeTest, BlockedBackgroundWorkDoesNotDelayOtherWork) {
  std::latch all_started(8);
  runtime.run_serialized([&] {
    for (int index = 0; index < 8; ++index) {
      runtime.run_in_background([&] { all_started.arrive_and_wait(); },
                                [&] { events.push_value(1); });
    }
  });
  for (int index = 0; index < 8; ++index) {
    EXPECT_EQ(events.wait_for_value(), 1);
  }
}

TEST_F(RuntimeTest, StopFinishesBackgroundWorkAndReleasesPendingTasks) {
  const auto captured = std::make_shared<int>();
  runtime.run_serialized([&] {
    runtime.start_timer(1h, [captured] {});
    runtime.run_in_background(
        [captured] {
          std::this_thread::sleep_for(20ms);
          *captured = 1;
        },
        [captured] {});
  });
  node.get_node().stop();
  EXPECT_EQ(*captured, 1);
  EXPECT_EQ(captured.use_count(), 1);

  runtime.run_serialized([&] { runtime.post_task([&] { events.push_value(1); }); });
  node.connect(node.get_connect_options()).send_message({});
  EXPECT_EQ(events.get_size(), 0);
}

}  // namespace
}  // namespace epochfs::net
