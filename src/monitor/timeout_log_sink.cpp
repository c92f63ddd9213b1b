#include "monitor/timeout_log_sink.h"

#include <spdlog/details/log_msg_buffer.h>
#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>

#include <boost/asio/packaged_task.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>
#include <chrono>
#include <future>
#include <memory>
#include <mutex>

namespace epochfs::monitor {
namespace {

constexpr auto kWriteTimeout = std::chrono::seconds(1);
constexpr size_t kMaxQueuedLineCount = 4096;  // Further lines are dropped.

class TimeoutLogSink final : public spdlog::sinks::base_sink<std::mutex> {
 public:
  explicit TimeoutLogSink(spdlog::sink_ptr target) : target_(std::move(target)) {}
  ~TimeoutLogSink() override { writer_.join(); }

 private:
  void sink_it_(const spdlog::details::log_msg& message) override {
    const bool is_overdue = last_write_.valid() && last_write_.wait_for(std::chrono::seconds(0)) !=
                                                       std::future_status::ready;
    queued_line_count_ = is_overdue ? queued_line_count_ + 1 : 0;
    if (queued_line_count_ > kMaxQueuedLineCount) {
      return;
    }
    std::packaged_task<void()> write_line(
        [target = target_, line = spdlog::details::log_msg_buffer(message)] { target->log(line); });
    last_write_ = boost::asio::post(writer_, std::move(write_line));
    if (!is_overdue) {
      last_write_.wait_for(kWriteTimeout);
    }
  }

  void flush_() override {}  // The target flushes each line.

  const spdlog::sink_ptr target_;
  boost::asio::thread_pool writer_{1};
  std::future<void> last_write_;
  size_t queued_line_count_ = 0;
};

}  // namespace

void limit_log_write_time() {
  for (spdlog::sink_ptr& sink : spdlog::default_logger()->sinks()) {
    sink = std::make_shared<TimeoutLogSink>(sink);
  }
}

}  // namespace epochfs::monitor
