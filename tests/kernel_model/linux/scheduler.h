#pragma once

#include <fmt/core.h>
#include <spdlog/spdlog.h>
#include <sys/syscall.h>
#include <sys/types.h>

#include <cstdint>
#include <functional>
#include <list>
#include <map>
#include <set>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "kernel_model/linux/fiber.h"
#include "support/simulated_world.h"

namespace epochfs::kernel_model {

enum class Signal : uint8_t { kNone, kHandled, kFatal };

// How a thread enters the kernel. /proc shows a native call number only for the first.
enum class CallInterface : uint8_t { kNative, k32Bit, kIoUring };

struct Thread {
  Thread(pid_t thread_id, std::string thread_name, Task body)
      : id(thread_id), name(std::move(thread_name)), fiber(std::move(body)) {}

  [[nodiscard]] bool is_in_page_fault() const { return system_call.starts_with('-'); }

  pid_t id;
  std::string name;
  bool is_daemon = false;  // A thread of the mount's process.
  bool is_hidden = false;  // Outside the daemon's PID namespace, so list_thread_ids omits it.
  uid_t user_id = 0;
  Signal signal = Signal::kNone;
  // If nonzero, the thread is preempted wherever possible, and stays runnable for this long.
  Duration scheduling_delay{};
  // Optional. They run in a cached write, once it has taken its offset and once it is admitted.
  Task before_announcement;
  Task before_copy;
  Task after_copy;  // Precedes each WRITE of a cached write.

  // What /proc shows.
  uint64_t start_ticks = 0;  // It grows when the thread stands for a successor with its id.
  std::string system_call;   // In the format of /proc/PID/syscall.
  int write_call_number = SYS_pwrite64;  // The system call of its cached writes.
  int descriptor_flags = 0;              // Of the first argument of that call.
  std::set<std::string> paths;           // The arguments of that call whose walk has begun.
  bool is_in_path_walk = false;          // Its stack has a frame of link_path_walk.
  bool is_checking_permission = false;   // Its stack has a frame of fuse_permission.
  bool is_reading = false;               // Its stack has a frame of filemap_read.
  bool is_reading_page = false;          // Its stack has a frame of fuse_read_folio.
  bool is_writing = false;               // Its stack has a frame of fuse_file_write_iter.
  bool is_truncating = false;            // Its stack has a frame of do_truncate.
  bool is_seeking = false;               // Its stack has a frame of fuse_file_llseek.
  CallInterface interface = CallInterface::kNative;
  bool is_clearing_gap = false;        // It is in the truncate_pagecache_range of a write.
  bool is_faulting_in_buffer = false;  // Its write sleeps in handle_mm_fault.
  bool is_invalidating_pages = false;  // It is in the invalidate_inode_pages2 of a statx.

  // Owned by Scheduler.
  bool is_runnable = false;
  uint64_t sleep_count = 0;
  std::string_view wait_reason;
  std::function<bool()> wake_condition;
  Fiber fiber;
};

// Returns a thread of any machine, or nullptr if it has exited.
[[nodiscard]] Thread* find_thread(pid_t thread_id);
[[nodiscard]] Thread* find_thread(std::string_view name);
// Returns the threads that /proc shows to the current one.
[[nodiscard]] std::vector<pid_t> list_thread_ids();

struct SchedulerOptions {
  uint64_t preemption_percent = 0;  // At each call of allow_preemption.
  uint64_t starvation_percent = 0;  // Of the times that a thread becomes runnable.
  Duration max_starvation{};
  uint64_t refresh_stall_percent = 0;  // Of the refreshes that invalidate pages.
};

// The threads and the tick counter of one machine. A thread runs without interruption and in zero
// time until it sleeps or allows preemption. It then stays runnable for a random duration.
class Scheduler {
 public:
  Scheduler(SimulatedWorld& world, uint32_t machine_index, const SchedulerOptions& options);
  ~Scheduler();

  Thread& start_thread(std::string name, Task body);
  // Must follow each change, made outside a thread, that can satisfy a wait_until.
  void wake_threads();
  // A suspended machine runs no thread, and its tick counter stops.
  void set_suspended(bool is_suspended);

  // These may be called only by a thread.
  [[nodiscard]] Thread& get_current_thread() { return *current_thread_; }
  void wait_until(std::string_view reason, std::function<bool()> condition);
  void sleep_for(Duration duration);
  void allow_preemption();

  // The kernel's jiffies.
  [[nodiscard]] uint64_t get_tick() const;
  // time_to_jiffies: returns the last tick at which a reply that is applied now is valid.
  [[nodiscard]] uint64_t get_expiry_tick(double timeout_s) const;

  [[nodiscard]] bool has_threads() const { return !threads_.empty(); }
  // Returns those that /proc shows, except the current one.
  [[nodiscard]] std::vector<pid_t> list_thread_ids() const;
  [[nodiscard]] std::string describe_threads() const;
  [[nodiscard]] const SchedulerOptions& get_options() const { return options_; }
  [[nodiscard]] SeededRandom& get_random() { return random_; }

  template <typename... Arguments>
  void log_event(fmt::format_string<Arguments...> format, Arguments&&... arguments) const {
    if (spdlog::should_log(spdlog::level::debug)) {
      write_log(fmt::format(format, std::forward<Arguments>(arguments)...));
    }
  }

 private:
  void make_runnable(Thread& thread);
  void write_log(std::string_view text) const;

  SimulatedWorld& world_;
  SchedulerOptions options_;
  SeededRandom random_;
  TaskGroup tasks_;
  std::map<pid_t, Thread> threads_;
  Thread* current_thread_ = nullptr;
  pid_t last_thread_id_;
  Duration suspend_time_{};
  Duration suspended_duration_{};
};

// An rw_semaphore. It is granted in the order of arrival, so a waiting writer blocks new readers.
class Semaphore {
 public:
  class [[nodiscard]] Guard {
   public:
    Guard(Scheduler& scheduler, Semaphore& semaphore, bool is_exclusive);
    Guard(const Guard&) = delete;
    Guard& operator=(const Guard&) = delete;
    ~Guard() { semaphore_.guards_.remove(this); }

   private:
    friend class Semaphore;

    Semaphore& semaphore_;
    bool is_exclusive_;
  };

  // Whether an attempt to take it shared without waiting would fail.
  [[nodiscard]] bool has_writer() const;

 private:
  std::list<const Guard*> guards_;  // The holders, followed by the waiters.
};

}  // namespace epochfs::kernel_model
