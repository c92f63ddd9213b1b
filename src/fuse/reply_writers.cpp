#include "fuse/reply_writers.h"

#include <pthread.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/sysinfo.h>

#include <algorithm>
#include <bit>
#include <utility>

#include "base/thread_name.h"
#include "base/units.h"
#include "fuse/thread_state.h"

namespace epochfs {
std::atomic<uint64_t> why[6];
namespace {

using namespace std::chrono_literals;

int knob(const char* name, int value) { const char* text = getenv(name); return text ? atoi(text) : value; }

constexpr size_t kMaxReplyBytes = 16 * kKiB;
// Covers the switch from the caller to its writer. A wake-up across CPUs costs more.
const Duration kClaimTimeout = 1us * knob("K_CLAIM", 10);
// A writer parks after it has had its CPU for this long without a reply.
const Duration kPollDuration = 1us * knob("K_POLL", 2000);
// An iteration of a writer that takes this long was preempted, presumably by its caller.
constexpr Duration kPreemptionGap = 20us;
// It also parks this long after its last reply, at its next turn.
constexpr Duration kMaxIdleDuration = 50ms;
// A caller is located after this many replies in a row that were not local, after twice as many,
// and so on up to the interval.
const uint32_t kMinMissCount = knob("K_MISS", 1);
constexpr uint32_t kMaxLocationInterval = 64;
constexpr size_t kMaskBitCount = 64;
const int kYield = knob("K_YIELD", 1);
const int kNaps = knob("K_NAPS", 0);

bool set_policy(pthread_t thread, int policy) {
  const sched_param parameters{};
  return pthread_setschedparam(thread, policy, &parameters) == 0;
}

bool pin_thread(pthread_t thread, int cpu_index) {
  cpu_set_t cpus;
  CPU_ZERO(&cpus);
  CPU_SET(cpu_index, &cpus);
  return pthread_setaffinity_np(thread, sizeof(cpus), &cpus) == 0;
}

}  // namespace

bool ReplyWriters::is_supported() {
  bool is_permitted = false;
  std::thread([&] {
    is_permitted = set_policy(pthread_self(), SCHED_IDLE) && set_policy(pthread_self(), SCHED_OTHER);
  }).join();
  return is_permitted;
}

ReplyWriters::ReplyWriters(WriteFunction write_reply)
    : write_reply_(std::move(write_reply)),
      writers_(std::min(get_nprocs_conf(), CPU_SETSIZE)),
      locator_([this] { run_locator(); }) {}

ReplyWriters::~ReplyWriters() {
  is_stopping_ = true;
  unlocated_thread_id_ = -1;
  unlocated_thread_id_.notify_one();
  locator_.join();
  for (Writer& writer : writers_) {
    if (writer.thread.joinable()) {
      set_policy(writer.thread.native_handle(), SCHED_OTHER);
      writer.state = State::kPolling;
      writer.state.notify_one();
      writer.thread.join();
    }
  }
}

void ReplyWriters::send_reply(pid_t thread_id, std::string_view reply) {
  if (thread_id == 0 || reply.size() > kMaxReplyBytes) {
    write_reply_(reply);
    return;
  }
  CallerSlot& slot = get_slot(thread_id);
  if (slot.thread_id != thread_id) {
    slot.thread_id = thread_id;
    slot.cpu_index = -1;
    slot.miss_count = 0;
  }
  if (const int cpu_index = slot.cpu_index; cpu_index >= 0 && try_to_pass_reply(cpu_index, reply)) {
    slot.miss_count.store(slot.miss_count / 2, std::memory_order_relaxed);
    return;
  }
  if (slot.cpu_index<0) ++why[0];
  write_reply_(reply);
  const uint32_t miss_count = ++slot.miss_count;
  if (miss_count >= kMinMissCount &&
      (miss_count < 4 || std::has_single_bit(miss_count) || miss_count % kMaxLocationInterval == 0)) {
    unlocated_thread_id_ = thread_id;
    unlocated_thread_id_.notify_one();
  } else if (miss_count > 32) {
    slot.cpu_index = -1;  // Saves the waits for a writer that does not get its CPU.
  }
}

void ReplyWriters::repeat_unconfirmed_writes(std::chrono::nanoseconds min_age) {
  const Clock::time_point now = Clock::now();
  for (uint64_t mask = unconfirmed_mask_.exchange(0); mask != 0; mask &= mask - 1) {
    const size_t bit_index = std::countr_zero(mask);
    for (size_t index = bit_index; index < writers_.size(); index += kMaskBitCount) {
      Writer& writer = writers_[index];
      const std::lock_guard lock(writer.mutex);
      if (writer.state != State::kWriting) {
        continue;
      }
      if (min_age == Duration::zero() || now - writer.claim_time >= min_age) {
        write_reply_(writer.reply);
      } else {
        unconfirmed_mask_ |= uint64_t{1} << bit_index;
      }
    }
  }
}

// A repeated write does not suffice here, because it is also rejected while the first is incomplete.
void ReplyWriters::wait_for_replies() {
  for (Writer& writer : writers_) {
    const uint64_t write_count = writer.write_count;
    const auto is_writing = [&] {
      return writer.state == State::kWriting && writer.write_count == write_count;
    };
    while (is_writing()) {
      set_policy(writer.thread.native_handle(), SCHED_OTHER);
      pin_thread(writer.thread.native_handle(), sched_getcpu());
      writer.must_configure = true;
      std::this_thread::sleep_for(kPreemptionGap);
    }
  }
}

uint64_t ReplyWriters::get_local_write_count() const {
  uint64_t count = 0;
  for (const Writer& writer : writers_) {
    count += writer.write_count;
  }
  return count;
}

ReplyWriters::CallerSlot& ReplyWriters::get_slot(pid_t thread_id) {
  return caller_slots_[static_cast<size_t>(thread_id) % caller_slots_.size()];
}

bool ReplyWriters::try_to_pass_reply(int cpu_index, std::string_view reply) {
  Writer& writer = writers_[cpu_index];
  const std::unique_lock lock(writer.mutex, std::try_to_lock);
  if (!lock) {
    return false;
  }
  writer.claim_time = Clock::now();
  const auto wait_while = [&, deadline = writer.claim_time + kClaimTimeout](State state) {
    while (writer.state == state && Clock::now() < deadline) {
    }
  };
  wait_while(State::kWriting);  // The previous reply made the caller preempt the writer.
  if (writer.state != State::kPolling) {
    ++why[writer.state == State::kParked ? 1 : 2];
    return false;
  }
  writer.reply = reply;
  if (State expected = State::kPolling; !writer.state.compare_exchange_strong(expected, State::kOffered)) {
    return false;
  }
  wait_while(State::kOffered);
  if (State expected = State::kOffered; writer.state.compare_exchange_strong(expected, State::kPolling)) {
    ++why[3];
    return false;
  }
  unconfirmed_mask_ |= uint64_t{1} << (cpu_index % kMaskBitCount);
  return true;
}

// This has its own thread because it blocks while the caller is in execve.
void ReplyWriters::run_locator() {
  set_thread_name("fuse-locator");
  while (!is_stopping_) {
    unlocated_thread_id_.wait(0);
    const pid_t thread_id = unlocated_thread_id_.exchange(0);
    const std::optional<int> cpu_index = read_thread_cpu_index(thread_id);
    if (cpu_index && *cpu_index < std::ssize(writers_)) {
      get_slot(thread_id).cpu_index = *cpu_index;
      activate_writer(*cpu_index);
    }
  }
}

void ReplyWriters::activate_writer(int cpu_index) {
  Writer& writer = writers_[cpu_index];
  if (!writer.thread.joinable()) {
    writer.thread = std::thread([this, &writer, cpu_index] { run_writer(writer, cpu_index); });
  }
  if (State expected = State::kParked; writer.state.compare_exchange_strong(expected, State::kPolling)) {
    writer.state.notify_one();
  }
}

void ReplyWriters::run_writer(Writer& writer, int cpu_index) {
  set_thread_name("fuse-reply");
  prctl(PR_SET_TIMERSLACK, 1);
  while (!is_stopping_) {
    writer.state.wait(State::kParked);
    Clock::time_point reply_time = Clock::now();
    for (int idle_count = 0; idle_count <= kNaps && !is_stopping_;) {
      const uint64_t write_count = writer.write_count;
      poll_for_replies(writer, cpu_index);
      const Clock::time_point sleep_time = Clock::now();
      if (writer.write_count != write_count) {
        reply_time = sleep_time;
        idle_count = 0;
      }
      if (sleep_time - reply_time > kMaxIdleDuration || kNaps == 0) {
        break;
      }
      ++why[5];
      std::this_thread::sleep_for(10us);
      idle_count = Clock::now() - sleep_time < 100us ? idle_count + 1 : 0;
    }
    ++why[4];
    State expected = State::kPolling;
    writer.state.compare_exchange_strong(expected, State::kParked);
  }
}

void ReplyWriters::poll_for_replies(Writer& writer, int cpu_index) {
  Clock::time_point now = Clock::now();
  Clock::time_point reply_time = now;
  Clock::time_point poll_start_time = now;
  uint64_t seen = writer.write_count;
  while (now - poll_start_time < kPollDuration && now - reply_time < kMaxIdleDuration &&
         !is_stopping_) {
    if (writer.must_configure && writer.must_configure.exchange(false)) {
      pin_thread(pthread_self(), cpu_index);
      set_policy(pthread_self(), SCHED_IDLE);
    }
    State expected = State::kOffered;
    const bool has_reply =
        writer.state == expected && writer.state.compare_exchange_strong(expected, State::kWriting);
    if (has_reply) {
      write_reply_(writer.reply);
      ++writer.write_count;
      writer.state = State::kPolling;
    } else if (kYield == 1 || (kYield == 2 && now - poll_start_time > 10us)) {
      sched_yield();
    }
    const Clock::time_point previous_time = std::exchange(now, Clock::now());
    if (std::exchange(seen, writer.write_count) != writer.write_count) {
      reply_time = poll_start_time = now;
    }
    if (now - previous_time > kPreemptionGap) {
      poll_start_time = now;
    }
  }
}

}  // namespace epochfs
