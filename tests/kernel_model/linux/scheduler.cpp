#include "kernel_model/linux/scheduler.h"

#include <algorithm>
#include <chrono>
#include <cmath>

#include "base/probe.h"

namespace epochfs::kernel_model {
namespace {

using namespace std::chrono_literals;

constexpr std::chrono::duration<double> kTickDuration = 4ms;
// Thread ids start above the kernel's limit, so none is that of the test process.
constexpr pid_t kThreadIdsPerMachine = 10'000'000;

pid_t running_thread_id = 0;

std::map<pid_t, Thread*>& get_all_threads() {
  static std::map<pid_t, Thread*> threads;
  return threads;
}

}  // namespace

Thread* find_thread(pid_t thread_id) {
  const auto thread = get_all_threads().find(thread_id);
  return thread == get_all_threads().end() ? nullptr : thread->second;
}

Thread* find_thread(std::string_view name) {
  const auto thread = std::ranges::find_if(
      get_all_threads(), [name](const auto& entry) { return entry.second->name == name; });
  return thread == get_all_threads().end() ? nullptr : thread->second;
}

std::vector<pid_t> list_thread_ids() {
  std::vector<pid_t> thread_ids;
  for (const auto& [thread_id, thread] : get_all_threads()) {
    if (!thread->is_hidden &&
        thread_id / kThreadIdsPerMachine == running_thread_id / kThreadIdsPerMachine) {
      thread_ids.push_back(thread_id);
    }
  }
  return thread_ids;
}

Scheduler::Scheduler(SimulatedWorld& world, uint32_t machine_index, const SchedulerOptions& options)
    : world_(world),
      options_(options),
      random_(world.get_random().draw_number()),
      tasks_(world.get_scheduler(), fmt::format("mount{}", machine_index)),
      last_thread_id_((machine_index + 1) * kThreadIdsPerMachine) {}

Scheduler::~Scheduler() {
  for (const auto& entry : threads_) {
    get_all_threads().erase(entry.first);
  }
}

Thread& Scheduler::start_thread(std::string name, Task body) {
  const pid_t thread_id = ++last_thread_id_;
  Thread& thread =
      threads_.try_emplace(thread_id, thread_id, std::move(name), std::move(body)).first->second;
  get_all_threads()[thread_id] = &thread;
  make_runnable(thread);
  return thread;
}

void Scheduler::make_runnable(Thread& thread) {
  thread.is_runnable = true;
  thread.wake_condition = nullptr;
  Duration delay = random_.draw_duration(1us, random_.draw_chance(90) ? 30us : 500us);
  if (random_.draw_chance(options_.starvation_percent)) {
    PROBE("kernel.thread_starved");
    const Duration max_delay = options_.max_starvation / (thread.is_daemon ? 4 : 1);
    // One draw per statement, because compilers evaluate operands in different orders.
    const Duration starvation = random_.draw_duration(0us, max_delay);
    delay += starvation / draw_one_of(random_, {1, 4, 16});
  }
  tasks_.schedule_task(delay + thread.scheduling_delay, [this, &thread] {
    current_thread_ = &thread;
    running_thread_id = thread.id;
    thread.fiber.resume_execution();
    current_thread_ = nullptr;
    if (thread.fiber.has_returned()) {
      const pid_t thread_id = thread.id;
      get_all_threads().erase(thread_id);
      threads_.erase(thread_id);
    }
    wake_threads();
  });
}

void Scheduler::wake_threads() {
  for (auto& entry : threads_) {
    if (Thread& thread = entry.second; thread.wake_condition && thread.wake_condition()) {
      make_runnable(thread);
    }
  }
}

void Scheduler::set_suspended(bool is_suspended) {
  if (is_suspended) {
    suspend_time_ = world_.get_elapsed_time();
  } else {
    suspended_duration_ += world_.get_elapsed_time() - suspend_time_;
  }
  tasks_.set_paused(is_suspended);
}

void Scheduler::wait_until(std::string_view reason, std::function<bool()> condition) {
  Thread& thread = *current_thread_;
  while (!condition()) {
    thread.is_runnable = false;
    ++thread.sleep_count;
    thread.wait_reason = reason;
    thread.wake_condition = condition;
    thread.fiber.suspend_execution();
  }
}

void Scheduler::sleep_for(Duration duration) {
  bool has_elapsed = false;
  tasks_.schedule_task(duration, [this, &has_elapsed] {
    has_elapsed = true;
    wake_threads();
  });
  wait_until("timer", [&] { return has_elapsed; });
}

void Scheduler::allow_preemption() {
  if (random_.draw_chance(options_.preemption_percent) || current_thread_->scheduling_delay != 0s) {
    Thread& thread = *current_thread_;
    make_runnable(thread);
    thread.fiber.suspend_execution();
  }
}

uint64_t Scheduler::get_tick() const {
  return 1 +
         static_cast<uint64_t>((world_.get_elapsed_time() - suspended_duration_) / kTickDuration);
}

uint64_t Scheduler::get_expiry_tick(double timeout_s) const {
  return timeout_s == 0
             ? 0
             : get_tick() + static_cast<uint64_t>(std::ceil(timeout_s / kTickDuration.count()));
}

std::vector<pid_t> Scheduler::list_thread_ids() const {
  std::vector<pid_t> thread_ids;
  for (const auto& [thread_id, thread] : threads_) {
    if (&thread != current_thread_) {
      thread_ids.push_back(thread_id);
    }
  }
  return thread_ids;
}

std::string Scheduler::describe_threads() const {
  std::string text;
  for (const auto& [thread_id, thread] : threads_) {
    text += fmt::format("\n  {} {} {}: {}", tasks_.get_name(), thread.name, thread_id,
                        thread.is_runnable ? "runnable" : thread.wait_reason);
  }
  return text;
}

void Scheduler::write_log(std::string_view text) const {
  spdlog::debug("{:.6f} {} {}: {}",
                std::chrono::duration<double>(world_.get_elapsed_time()).count(), tasks_.get_name(),
                current_thread_ == nullptr ? "daemon" : current_thread_->name, text);
}

Semaphore::Guard::Guard(Scheduler& scheduler, Semaphore& semaphore, bool is_exclusive)
    : semaphore_(semaphore), is_exclusive_(is_exclusive) {
  semaphore.guards_.push_back(this);
  scheduler.wait_until("semaphore", [this] {
    return *std::ranges::find_if(semaphore_.guards_, [this](const Guard* other) {
      return other == this || is_exclusive_ || other->is_exclusive_;
    }) == this;
  });
}

bool Semaphore::has_writer() const { return std::ranges::any_of(guards_, &Guard::is_exclusive_); }

}  // namespace epochfs::kernel_model
