#pragma once

#include <sched.h>
#include <sys/types.h>

#include <array>
#include <atomic>
#include <chrono>
#include <cstdint>
#include <deque>
#include <functional>
#include <mutex>
#include <string>
#include <string_view>
#include <thread>
#include <vector>

#include "base/units.h"

namespace epochfs::fuse {

// Writes replies on the CPU of their caller.
//
// A CPU halts when its caller waits for a reply, and waking it from another CPU is most of the cost
// of a request. So each CPU with a busy caller gets a pinned SCHED_IDLE thread, which runs only
// while the caller waits. It receives the reply through memory, and its write wakes the caller
// locally.
//
// Such a thread can be preempted for any duration. It therefore holds no lock and reads no request,
// and a reply that it has claimed is written a second time if it does not confirm the write. The
// kernel rejects the later copy. All methods are thread-safe.
class ReplyWriters {
 public:
  using WriteFunction = std::function<void(std::string_view)>;

  // Whether this process may return a thread from SCHED_IDLE to the normal policy.
  [[nodiscard]] static bool is_supported();

  // A writer parks once it has had its CPU for `poll_duration` without a reply.
  ReplyWriters(WriteFunction write_reply, Duration poll_duration);
  // Waits for a caller that is in execve.
  ~ReplyWriters();

  // Passes `reply` to the writer on the CPU of `thread_id` if that is running, and otherwise writes
  // it. The caller must then call repeat_unconfirmed_writes regularly, and before it sleeps.
  void send_reply(pid_t thread_id, std::string_view reply);
  // Covers the replies that were claimed at least `min_age` ago.
  void repeat_unconfirmed_writes(Duration min_age);
  // Returns once the replies of all completed send_reply calls are written.
  void wait_for_replies();

 private:
  using Clock = std::chrono::steady_clock;

  // Threads that wait on atomics of any other size share a futex, and would all be woken.
  // NOLINTNEXTLINE(performance-enum-size)
  enum class State : int32_t { kParked, kPolling, kOffered, kWriting };

  struct alignas(64) Writer {
    std::atomic<State> state = State::kParked;
    std::atomic<bool> must_configure = true;  // Its policy and affinity are not set.
    std::atomic<uint64_t> write_count = 0;
    std::atomic<pid_t> thread_id = 0;
    std::string reply;  // Changes only in kPolling, under `mutex`.

    alignas(64) std::mutex mutex;  // Never taken by `thread`.
    Clock::time_point claim_time;
    std::jthread thread;
  };

  // What is known about the threads whose ids have one remainder. Races cost only time.
  struct alignas(64) CallerSlot {
    std::atomic<pid_t> thread_id = 0;
    std::atomic<int> cpu_index = -1;
    std::atomic<uint32_t> miss_count = 0;  // Halved by each local write.
  };

  // Returns whether the writer was in `old_state`.
  static bool change_state(Writer& writer, State old_state, State new_state);

  [[nodiscard]] CallerSlot& get_slot(pid_t thread_id);
  [[nodiscard]] bool try_to_pass_reply(int cpu_index, std::string_view reply);
  void run_locator();
  [[nodiscard]] bool is_host_busy() const;
  void activate_writer(int cpu_index);
  void run_writer(Writer& writer, int cpu_index);
  void poll_for_replies(Writer& writer, int cpu_index);

  WriteFunction write_reply_;
  Duration poll_duration_;
  std::vector<int> allowed_cpus_;
  std::deque<Writer> writers_;  // By CPU.
  // Bit N stands for the writers whose index has the remainder N, and is set after each claim.
  std::atomic<uint64_t> unconfirmed_mask_ = 0;
  std::array<CallerSlot, 256> caller_slots_;
  std::atomic<pid_t> unlocated_thread_id_ = 0;
  std::atomic<Clock::time_point> resumption_time_;  // No reply is passed before it.
  std::atomic<bool> is_stopping_ = false;
  std::thread locator_;
};

}  // namespace epochfs::fuse
