#include "disk_cache/read_queue.h"

#include <spdlog/spdlog.h>

#include <memory>
#include <utility>

namespace epochfs::disk_cache {
namespace {

constexpr size_t kMaxRunningJobCount = 16;

}  // namespace

void ReadQueue::read_values(std::vector<ValueRead> reads, Callback on_read) {
  queued_jobs_.push_back({std::move(reads), std::move(on_read)});
  start_jobs();
}

void ReadQueue::start_jobs() {
  for (; !queued_jobs_.empty(); queued_jobs_.pop_front()) {
    Job& job = queued_jobs_.front();
    if (is_stalled_) {
      runtime_.post_task(std::bind_front(std::move(job.on_read), std::nullopt));
      continue;
    }
    if (timeout_ && running_callbacks_.size() >= kMaxRunningJobCount) {
      break;
    }
    const auto reads = std::make_shared<std::vector<ValueRead>>(std::move(job.reads));
    const auto position =
        running_callbacks_.insert(running_callbacks_.end(), std::move(job.on_read));
    const auto finish_job = [this, reads, position] {
      const Callback on_read = std::move(*position);
      running_callbacks_.erase(position);
      is_stalled_ = false;
      timer_.cancel();
      start_jobs();
      if (on_read) {
        on_read(std::move(*reads));
      }
    };
    runtime_.run_in_background([files = files_, reads] { files.read_values(*reads); },
                               lifetime_.guard_callback(finish_job));
  }
  if (timeout_ && !is_stalled_ && !running_callbacks_.empty() && !timer_.is_pending()) {
    timer_.start_once(*timeout_, [this] { handle_timeout(); });
  }
}

void ReadQueue::handle_timeout() {
  spdlog::warn("a read of the disk cache timed out; it is bypassed until that read returns");
  is_stalled_ = true;
  for (Callback& on_read : running_callbacks_) {
    if (on_read) {
      runtime_.post_task(std::bind_front(std::exchange(on_read, nullptr), std::nullopt));
    }
  }
  start_jobs();
}

}  // namespace epochfs::disk_cache
