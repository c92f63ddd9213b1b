#include "monitor/timeout_log_sink.h"

#include <gtest/gtest.h>
#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>

#include <future>
#include <mutex>
#include <string>

namespace epochfs::monitor {
namespace {

class BlockedSink final : public spdlog::sinks::base_sink<std::mutex> {
 public:
  std::promise<void> release;
  std::string text;

 private:
  void sink_it_(const spdlog::details::log_msg& message) override {
    released_.wait();
    text.append(message.payload.begin(), message.payload.end());
  }
  void flush_() override {}

  std::future<void> released_ = release.get_future();
};

TEST(TimeoutLogSink, BlockedWritesDelayTheLinesButNotTheCaller) {
  const std::shared_ptr<spdlog::logger> previous_logger = spdlog::default_logger();
  const auto sink = std::make_shared<BlockedSink>();
  spdlog::set_default_logger(std::make_shared<spdlog::logger>("blocked", sink));
  limit_log_write_time();

  spdlog::error("first ");
  spdlog::error("second");

  sink->release.set_value();
  spdlog::set_default_logger(previous_logger);
  EXPECT_EQ(sink->text, "first second");
}

}  // namespace
}  // namespace epochfs::monitor
