#include "raft/store_scrubber.h"

#include <algorithm>
#include <bit>
#include <memory>
#include <string>
#include <string_view>

#include "base/probe.h"
#include "base/serialization.h"
#include "storage/damage_registry.h"

namespace epochfs::raft {
namespace {

constexpr std::string_view kProgressKey("\0scrub", 6);
constexpr uint64_t kStepsPerProgressRecord = 100;
// A flush writes a table, so the interval doubles up to about five minutes.
constexpr uint64_t kMaxProgressRecordsPerFlush = 32;
constexpr uint64_t kUrgentRateFactor = 8;
constexpr uint64_t kTicksPerSecond = std::chrono::seconds(1) / kRaftTickInterval;

}  // namespace

struct StoreScrubber::Step {
  std::string next_key;  // Empty once the scan has reached the end.
  uint64_t next_file_number = 0;
  uint64_t size_bytes = 0;

  void read_store(const ReplicatedStore& store, uint64_t limit_bytes) {
    if (next_file_number != 0) {
      const storage::FileScan scan = store.verify_files(next_file_number, limit_bytes);
      next_file_number = scan.next_number;
      size_bytes = scan.size_bytes;
    }
    if (next_file_number == 0) {
      scan_store(store.get_reader(), limit_bytes);
    }
  }

  void scan_store(const storage::KeyValueReader& reader, uint64_t limit_bytes) {
    const std::optional<storage::KeyInterval> damage =
        reader.scan_until_damage(std::exchange(next_key, {}), storage::kKeyLimit,
                                 [&](std::string_view key, std::string_view value) {
                                   size_bytes += key.size() + value.size();
                                   if (size_bytes >= limit_bytes) {
                                     next_key = std::string(key) + '\0';
                                   }
                                   return next_key.empty();
                                 });
    if (damage) {
      next_key = damage->end;
    }
  }
};

StoreScrubber::StoreScrubber(Runtime& runtime, RaftContext& context, ReplicatedStore& store)
    : runtime_(runtime), context_(context), store_(store) {
  const auto record = store.get_reader().read_value(kProgressKey).value_or(std::nullopt);
  if (record && !progress_.ParseFromString(*record)) {
    progress_.Clear();
  }
  if (store.get_damage().needs_scrub()) {
    start_urgent_pass();
  }
}

void StoreScrubber::advance_tick() {
  if (!context_.has_usable_store()) {
    progress_.Clear();
    is_pass_urgent_ = false;
    pass_lifetime_.cancel_callbacks();
    return;
  }
  if (progress_.next_key().empty() && is_pass_due()) {
    start_pass();
  }
  const uint64_t bytes_per_second =
      context_.get_options().scrub_bytes_per_second * (is_pass_urgent_ ? kUrgentRateFactor : 1);
  const auto tick_bytes =
      static_cast<int64_t>(std::max<uint64_t>(bytes_per_second / kTicksPerSecond, 1));
  credit_bytes_ = std::min(credit_bytes_ + tick_bytes, tick_bytes);
  if (!progress_.next_key().empty() && !is_step_running_ && credit_bytes_ > 0) {
    start_step(credit_bytes_);
  }
}

void StoreScrubber::start_urgent_pass() {
  start_pass();
  is_pass_urgent_ = true;
}

void StoreScrubber::start_pass() {
  pass_lifetime_.cancel_callbacks();
  progress_.set_next_key(std::string(kFirstReplicatedKey));
  progress_.set_next_file_number(UINT64_MAX);
  progress_.clear_scrubbed_bytes();
  step_count_ = 0;
}

void StoreScrubber::start_step(uint64_t limit_bytes) {
  is_step_running_ = true;
  const auto step = std::make_shared<Step>(
      Step{.next_key = progress_.next_key(), .next_file_number = progress_.next_file_number()});
  store_.read_in_background(
      [step, &store = store_, limit_bytes] { step->read_store(store, limit_bytes); },
      [this,
       finish = pass_lifetime_.guard_callback([this, step] { finish_step(*step); })]() mutable {
        is_step_running_ = false;
        finish();
      });
}

void StoreScrubber::finish_step(const Step& step) {
  credit_bytes_ -= static_cast<int64_t>(step.size_bytes);
  progress_.set_scrubbed_bytes(progress_.scrubbed_bytes() + step.size_bytes);
  progress_.set_next_key(step.next_key);
  progress_.set_next_file_number(step.next_file_number);
  if (step.next_key.empty()) {
    PROBE("raft.scrub_finished");
    progress_.set_finish_time_ns(runtime_.get_wall_time_ns());
    is_pass_urgent_ = false;
    store_.get_damage().set_needs_scrub(false);
  }
  if (step.next_key.empty() || ++step_count_ % kStepsPerProgressRecord == 0) {
    const uint64_t record_count = step_count_ / kStepsPerProgressRecord;
    const bool is_flushed =
        !step.next_key.empty() &&
        (std::has_single_bit(record_count) || record_count % kMaxProgressRecordsPerFlush == 0);
    store_.write_local_record(kProgressKey, serialize_message(progress_), is_flushed);
  }
}

// A wall clock that was far ahead at the last pass must not postpone the next one.
bool StoreScrubber::is_pass_due() const {
  const Duration age(runtime_.get_wall_time_ns() - progress_.finish_time_ns());
  return context_.get_applied_position().index != 0 &&
         std::chrono::abs(age) >= context_.get_options().scrub_interval;
}

}  // namespace epochfs::raft
