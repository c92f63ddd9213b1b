#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>

#include "runtime/runtime.h"
#include "support/event_scheduler.h"
#include "support/seeded_random.h"

namespace epochfs {

class SimulatedNetwork;

struct ProcessOptions {
  // Names the host. Processes with one address share its links and partitions.
  std::string address;
  uint32_t service_id = 0;
  // A connection fails if it expects another role than `credential.role`, unless that is unset.
  proto::Credential credential;
  int64_t clock_drift_ppm = 0;  // Positive for a fast clock.
  Duration max_background_delay = std::chrono::milliseconds(2);
};

enum class CrashKind : uint8_t {
  kKill,       // The host resets the connections and refuses new ones.
  kPowerLoss,  // Peers notice only through their idle timeouts.
};

// A Runtime in a SimulatedWorld. Tests may call it from outside its tasks.
class SimulatedProcess final : public Runtime {
 public:
  SimulatedProcess(EventScheduler& scheduler, SimulatedNetwork& network, uint64_t seed,
                   ProcessOptions options);

  [[nodiscard]] TimePoint get_time() const override;
  [[nodiscard]] int64_t get_wall_time_ns() const override;
  uint64_t generate_random_number() override { return random_.draw_number(); }
  void post_task(Task task) override;
  TimerId start_timer(Duration delay, Task task) override;
  void cancel_timer(TimerId timer_id) override { tasks_.cancel_task(timer_id); }
  void run_in_background(Task work, Task on_done) override;
  [[nodiscard]] std::unique_ptr<Connection> connect(const ConnectOptions& options) override;
  void set_accept_handler(AcceptHandler handler) override;
  void set_cluster_id(uint64_t cluster_id) override { cluster_id_ = cluster_id; }

  // Drops all tasks, timers, background work, connections and the accept handler. Destroy the
  // objects that ran on the process after this call and before restart_process.
  void crash_process(CrashKind kind = CrashKind::kKill);
  // Makes a crashed process usable again, with a new origin of its monotonic clock.
  void restart_process();
  // A paused process runs nothing and sends no keepalives. Its clocks keep running.
  void pause_process();
  void resume_process();
  // The background work that starts within `duration` waits until its end, as in a write stall.
  void stall_background_work(Duration duration) { background_stall_end_ = get_time() + duration; }
  void step_wall_clock(Duration step) { wall_clock_offset_ += step; }
  // Hides `duration` from both clocks, as a hypervisor may after a pause.
  void rewind_clocks(Duration duration) {
    clock_origin_ -= duration;
    step_wall_clock(-duration);
  }

  // Work that is charged within a task of this process delays its later tasks and messages.
  [[nodiscard]] WorkMeter& get_work_meter() { return tasks_; }
  // Like a task that takes `duration`. Unlike in a pause, the connections stay alive meanwhile.
  void occupy_thread(Duration duration) { tasks_.occupy_thread(duration); }
  [[nodiscard]] uint64_t get_start_count() const { return start_count_; }
  [[nodiscard]] bool is_running() const { return is_running_; }
  [[nodiscard]] bool is_paused() const { return tasks_.is_paused(); }
  [[nodiscard]] const ProcessOptions& get_options() const { return options_; }

 private:
  friend class SimulatedNetwork;

  [[nodiscard]] Duration apply_drift(Duration true_time) const;

  SimulatedNetwork& network_;
  SeededRandom random_;
  ProcessOptions options_;
  TaskGroup tasks_;
  AcceptHandler accept_handler_;
  std::optional<uint64_t> cluster_id_;
  TimePoint clock_origin_;
  Duration wall_clock_offset_;
  TimePoint background_stall_end_;
  uint64_t start_count_ = 0;
  bool is_running_ = false;
  bool has_power_ = true;
};

}  // namespace epochfs
