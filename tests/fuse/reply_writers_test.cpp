#include "fuse/transport/reply_writers.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <future>
#include <string>
#include <vector>

namespace epochfs::fuse {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

// A sleeping thread stands for the caller. A writer that claims a reply stalls before its write,
// like one that is preempted.
class ReplyWritersTest : public testing::Test {
 protected:
  void SetUp() override {
    if (!ReplyWriters::is_supported()) {
      GTEST_SKIP() << "needs CAP_SYS_NICE";
    }
    const pid_t caller_id = caller_id_promise.get_future().get();
    for (const auto deadline = std::chrono::steady_clock::now() + 2s;
         std::chrono::steady_clock::now() < deadline; std::this_thread::sleep_for(100us)) {
      direct_replies.clear();
      writers.send_reply(caller_id, "reply");
      if (direct_replies.empty()) {
        return;
      }
    }
    GTEST_SKIP() << "the host is too busy for a writer to run";
  }
  void TearDown() override { resume_threads(); }

  void resume_threads() {
    is_resumed = true;
    is_resumed.notify_all();
  }

  void write_reply(std::string_view reply) {
    if (gettid() == test_thread_id) {
      direct_replies.emplace_back(reply);
    } else {
      is_resumed.wait(false);
      ++local_write_count;
    }
  }

  const pid_t test_thread_id = gettid();
  std::vector<std::string> direct_replies;
  std::atomic<int> local_write_count = 0;
  std::atomic<bool> is_resumed = false;
  std::promise<pid_t> caller_id_promise;
  std::jthread caller{[this] {
    caller_id_promise.set_value(gettid());
    is_resumed.wait(false);
  }};
  ReplyWriters writers{[this](std::string_view reply) { write_reply(reply); }, 10ms};
};

TEST_F(ReplyWritersTest, ReplyOfAStalledWriterIsRepeatedOnce) {
  writers.repeat_unconfirmed_writes(1h);
  EXPECT_THAT(direct_replies, ElementsAre());
  writers.repeat_unconfirmed_writes(Duration::zero());
  writers.repeat_unconfirmed_writes(Duration::zero());
  EXPECT_THAT(direct_replies, ElementsAre("reply"));
}

TEST_F(ReplyWritersTest, WaitCoversAStalledWriteEvenAfterItsRepetition) {
  writers.repeat_unconfirmed_writes(Duration::zero());
  std::future<int> count_after_wait = std::async(std::launch::async, [this] {
    writers.wait_for_replies();
    return local_write_count.load();
  });
  EXPECT_EQ(count_after_wait.wait_for(20ms), std::future_status::timeout);
  resume_threads();
  EXPECT_EQ(count_after_wait.get(), 1);
}

}  // namespace
}  // namespace epochfs::fuse
