#include "fuse/transport/reply_writers.h"

#include <sys/sysinfo.h>
#include <unistd.h>

#include <algorithm>
#include <bit>
#include <optional>
#include <utility>

#include "base/thread_name.h"
#include "base/thread_scheduling.h"
#include "base/thread_start.h"
#include "fuse/transport/thread_state.h"

namespace epochfs::fuse {
namespace {

using namespace std::chrono_literals;

constexpr size_t kMaxReplyBytes = 16 * kKiB;
// Covers the switch from the caller to its writer. A wake-up across CPUs costs more.
constexpr Duration kClaimTimeout = 10us;
// An iteration of a writer that takes this long was preempted, presumably by its caller.
constexpr Duration kPreemptionGap = 20us;
// A writer that keeps being preempted parks this long after its last reply, at its next turn.
constexpr Duration kMaxIdleDuration = 50ms;
// After this many replies in a row that were not local, no reply waits for the caller's writer
// until the caller is located again.
constexpr uint32_t kMaxMissCount = 32;
constexpr uint32_t kMaxLocationInterval = 64;
// On a busier host, CPUs rarely halt, and the writers would take time from other threads.
constexpr int64_t kMaxBusyCpuPercent = 75;
constexpr Duration kSuspensionDuration = 50ms;
constexpr size_t kMaskBitCount = 64;

bool should_locate_caller(uint32_t miss_count) {
  return miss_count == 3 || std::has_single_bit(miss_count) ||
         miss_count % kMaxLocationInterval == 0;
}

}  // namespace

bool ReplyWriters::is_supported() {
  bool is_permitted = false;
  std::thread([&] {
    is_permitted =
        set_thread_policy(gettid(), SCHED_IDLE) && set_thread_policy(gettid(), SCHED_OTHER);
  }).join();
  return is_permitted;
}

ReplyWriters::ReplyWriters(WriteFunction write_reply, Duration poll_duration)
    : write_reply_(std::move(write_reply)),
      poll_duration_(poll_duration),
      allowed_cpus_(list_allowed_cpus()),
      writers_(std::min(get_nprocs_conf(), CPU_SETSIZE)),
      locator_([this] { run_locator(); }) {}

ReplyWriters::~ReplyWriters() {
  is_stopping_ = true;
  unlocated_thread_id_ = -1;
  unlocated_thread_id_.notify_one();
  locator_.join();
  for (Writer& writer : writers_) {
    if (const pid_t thread_id = writer.thread_id; thread_id != 0) {
      set_thread_policy(thread_id, SCHED_OTHER);
    }
    writer.state = State::kPolling;
    writer.state.notify_one();
    if (writer.thread.joinable()) {
      writer.thread.join();
    }
  }
}

void ReplyWriters::send_reply(pid_t thread_id, std::string_view reply) {
  if (thread_id == 0 || reply.size() > kMaxReplyBytes || Clock::now() < resumption_time_.load()) {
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
  write_reply_(reply);
  if (const uint32_t miss_count = ++slot.miss_count; should_locate_caller(miss_count)) {
    unlocated_thread_id_ = thread_id;
    unlocated_thread_id_.notify_one();
  } else if (miss_count > kMaxMissCount) {
    slot.cpu_index = -1;
  }
}

void ReplyWriters::repeat_unconfirmed_writes(Duration min_age) {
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

// A repeated write does not suffice here, because it is also rejected while the first is
// incomplete.
void ReplyWriters::wait_for_replies() {
  for (Writer& writer : writers_) {
    const uint64_t write_count = writer.write_count;
    const auto is_writing = [&] {
      return writer.state == State::kWriting && writer.write_count == write_count;
    };
    while (is_writing()) {
      set_thread_policy(writer.thread_id, SCHED_OTHER);
      pin_thread(writer.thread_id, sched_getcpu());
      writer.must_configure = true;
      std::this_thread::sleep_for(kPreemptionGap);
    }
  }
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
    return false;
  }
  writer.reply = reply;
  if (!change_state(writer, State::kPolling, State::kOffered)) {
    return false;
  }
  wait_while(State::kOffered);
  if (change_state(writer, State::kOffered, State::kPolling)) {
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
    if (is_host_busy()) {
      resumption_time_ = Clock::now() + kSuspensionDuration;
      continue;
    }
    const std::optional<int> cpu_index = read_thread_cpu_index(thread_id);
    if (cpu_index && *cpu_index < std::ssize(writers_) &&
        std::ranges::binary_search(allowed_cpus_, *cpu_index)) {
      get_slot(thread_id).cpu_index = *cpu_index;
      activate_writer(*cpu_index);
    }
  }
}

bool ReplyWriters::is_host_busy() const {
  const int64_t writer_count = std::ranges::count_if(
      writers_, [](const Writer& writer) { return writer.state != State::kParked; });
  const int64_t busy_count = read_runnable_thread_count() - writer_count - 1;  // Not this thread.
  return 100 * busy_count > kMaxBusyCpuPercent * std::ssize(writers_);
}

void ReplyWriters::activate_writer(int cpu_index) {
  Writer& writer = writers_[cpu_index];
  if (!writer.thread.joinable()) {
    writer.thread = try_start_thread([this, &writer, cpu_index](const auto&) {
                      run_writer(writer, cpu_index);
                    }).value_or(std::jthread());
  }
  if (writer.thread.joinable() && change_state(writer, State::kParked, State::kPolling)) {
    writer.state.notify_one();
  }
}

void ReplyWriters::run_writer(Writer& writer, int cpu_index) {
  set_thread_name("fuse-reply");
  writer.thread_id = gettid();
  while (!is_stopping_) {
    writer.state.wait(State::kParked);
    poll_for_replies(writer, cpu_index);
    change_state(writer, State::kPolling, State::kParked);
  }
  writer.thread_id = 0;
}

void ReplyWriters::poll_for_replies(Writer& writer, int cpu_index) {
  Clock::time_point now = Clock::now();
  Clock::time_point reply_time = now;
  Clock::time_point poll_start_time = now;
  while (now - poll_start_time < poll_duration_ && now - reply_time < kMaxIdleDuration &&
         !is_stopping_) {
    if (writer.must_configure && writer.must_configure.exchange(false)) {
      pin_thread(writer.thread_id, cpu_index);
      set_thread_policy(writer.thread_id, SCHED_IDLE);
    }
    const bool has_reply = change_state(writer, State::kOffered, State::kWriting);
    if (has_reply) {
      write_reply_(writer.reply);
      ++writer.write_count;
      writer.state = State::kPolling;
    } else {
      sched_yield();
    }
    const Clock::time_point previous_time = std::exchange(now, Clock::now());
    reply_time = has_reply ? now : reply_time;
    if (has_reply || now - previous_time > kPreemptionGap) {
      poll_start_time = now;
    }
  }
}

bool ReplyWriters::change_state(Writer& writer, State old_state, State new_state) {
  return writer.state == old_state && writer.state.compare_exchange_strong(old_state, new_state);
}

}  // namespace epochfs::fuse
