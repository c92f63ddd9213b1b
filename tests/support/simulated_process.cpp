#include "support/simulated_process.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "support/simulated_network.h"

namespace epochfs {
namespace {

constexpr Duration kInitialWallTime = std::chrono::seconds(1'700'000'000);
constexpr Duration kMaxUptime = std::chrono::hours(1000);
// Keeps due times far from an overflow.
constexpr Duration kMaxTimerDelay = std::chrono::hours(100'000);
constexpr int64_t kMillion = 1'000'000;

Duration scale_duration(Duration duration, int64_t numerator, int64_t denominator) {
  return duration / denominator * numerator + duration % denominator * numerator / denominator;
}

}  // namespace

SimulatedProcess::SimulatedProcess(EventScheduler& scheduler, SimulatedNetwork& network,
                                   uint64_t seed, ProcessOptions options)
    : network_(network),
      random_(seed),
      options_(std::move(options)),
      tasks_(scheduler, fmt::format("{}/{}", options_.address, options_.service_id)),
      wall_clock_offset_(kInitialWallTime) {
  network_.register_process(*this);
  restart_process();
}

Duration SimulatedProcess::apply_drift(Duration true_time) const {
  return scale_duration(true_time, kMillion + options_.clock_drift_ppm, kMillion);
}

TimePoint SimulatedProcess::get_time() const {
  return clock_origin_ + apply_drift(tasks_.get_thread_time());
}

int64_t SimulatedProcess::get_wall_time_ns() const {
  return (wall_clock_offset_ + apply_drift(tasks_.get_thread_time())).count();
}

void SimulatedProcess::post_task(Task task) { tasks_.schedule_task(Duration(0), std::move(task)); }

Runtime::TimerId SimulatedProcess::start_timer(Duration delay, Task task) {
  delay = std::clamp(delay, Duration(0), kMaxTimerDelay);
  const Duration now = tasks_.get_thread_time();
  Duration true_delay = scale_duration(delay, kMillion, kMillion + options_.clock_drift_ppm);
  // Rounding must not make the timer early by the local clock.
  while (apply_drift(now + true_delay) < apply_drift(now) + delay) {
    ++true_delay;
  }
  return tasks_.schedule_task(true_delay, std::move(task));
}

void SimulatedProcess::run_in_background(Task work, Task on_done) {
  const Duration work_delay = random_.draw_duration(Duration(1), options_.max_background_delay) +
                              std::max(Duration(0), background_stall_end_ - get_time());
  const Duration done_delay = random_.draw_duration(Duration(0), options_.max_background_delay);
  tasks_.schedule_task(work_delay, [this, done_delay, work = std::move(work),
                                    on_done = std::move(on_done)]() mutable {
    tasks_.schedule_task(tasks_.run_background_work(work) + done_delay, std::move(on_done));
  });
}

std::unique_ptr<Connection> SimulatedProcess::connect(const ConnectOptions& options) {
  return network_.open_connection(*this, options);
}

void SimulatedProcess::set_accept_handler(AcceptHandler handler) {
  accept_handler_ = std::move(handler);
}

void SimulatedProcess::crash_process(CrashKind kind) {
  is_running_ = false;
  has_power_ = kind == CrashKind::kKill;
  network_.close_connections_of(*this);
  accept_handler_ = nullptr;
  tasks_.cancel_all_tasks();
  // Whatever destructors schedule from here on never runs.
  tasks_.set_paused(true);
  network_.update_connections();
}

void SimulatedProcess::restart_process() {
  cluster_id_.reset();
  CHECK(!is_running_, "address={} is already running", options_.address);
  network_.close_connections_of(*this);
  tasks_.cancel_all_tasks();
  is_running_ = true;
  ++start_count_;
  has_power_ = true;
  background_stall_end_ = {};
  clock_origin_ = TimePoint(random_.draw_duration(std::chrono::seconds(1), kMaxUptime));
  resume_process();
}

void SimulatedProcess::pause_process() {
  tasks_.set_paused(true);
  network_.update_connections();
}

void SimulatedProcess::resume_process() {
  if (is_running_) {
    tasks_.set_paused(false);
    network_.update_connections();
  }
}

}  // namespace epochfs
