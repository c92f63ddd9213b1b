#include "support/memory_append_log.h"

#include <algorithm>
#include <iterator>
#include <random>
#include <utility>

namespace epochfs {
namespace {

constexpr uint64_t kRecordHeaderBytes = 16;
// One trim in this many frees the trimmed records.
constexpr uint64_t kTrimsPerDeletion = 4;

}  // namespace

void MemoryLogDisk::simulate_power_loss(uint64_t seed) {
  auto first_lost = records_.lower_bound(synced_position_);
  const auto unsynced_count = static_cast<uint64_t>(std::distance(first_lost, records_.end()));
  std::advance(first_lost, std::mt19937_64(seed)() % (unsynced_count + 1));
  if (first_lost != records_.end()) {
    end_position_ = first_lost->first;
    records_.erase(first_lost, records_.end());
  }
}

uint64_t MemoryLogDisk::get_untrimmed_bytes() const {
  return end_position_ - std::min(trim_position_, end_position_);
}

MemoryAppendLog::MemoryAppendLog(Runtime& runtime, MemoryLogDisk& disk, MemoryLogOptions options,
                                 WorkMeter* meter)
    : runtime_(runtime), disk_(disk), options_(options), meter_(meter), sync_timer_(runtime) {
  disk_.synced_position_ = disk_.end_position_;
  disk_.trim_position_ =
      disk_.records_.empty() ? disk_.end_position_ : disk_.records_.begin()->first;
}

void MemoryAppendLog::replay_records(const Visitor& visitor) {
  for (const auto& [position, record] : disk_.records_) {
    visitor(position, record);
  }
}

storage::AppendLog::Position MemoryAppendLog::append_record(std::string record) {
  charge_work(meter_, {.written_count = 1, .size_bytes = record.size()});
  const Position position = disk_.end_position_;
  disk_.end_position_ += kRecordHeaderBytes + record.size();
  disk_.records_.emplace(position, std::move(record));
  return position;
}

void MemoryAppendLog::sync_records(std::function<void()> on_synced) {
  waiting_callbacks_.emplace_back(lifetime_.guard_callback(std::move(on_synced)));
  if (!sync_timer_.is_pending()) {
    start_sync();
  }
}

Result<std::string> MemoryAppendLog::read_record(Position position) const {
  const auto record = disk_.records_.find(position);
  if (position < disk_.trim_position_ || record == disk_.records_.end()) {
    return make_error(std::errc::invalid_argument, "no log record at position={}", position);
  }
  charge_work(meter_, {.read_count = 1, .size_bytes = record->second.size()});
  return record->second;
}

void MemoryAppendLog::trim_records(Position position) {
  disk_.trim_position_ = std::max(disk_.trim_position_, std::min(position, disk_.end_position_));
  if (runtime_.generate_random_number() % kTrimsPerDeletion == 0) {
    disk_.records_.erase(disk_.records_.begin(), disk_.records_.lower_bound(disk_.trim_position_));
  }
}

void MemoryAppendLog::visit_records(const Visitor& visitor) const {
  for (const auto& [position, record] : disk_.records_) {
    visitor(position, record);
  }
}

void MemoryAppendLog::visit_unsynced_records(const Visitor& visitor) const {
  for (auto record = disk_.records_.lower_bound(disk_.synced_position_);
       record != disk_.records_.end(); ++record) {
    visitor(record->first, record->second);
  }
}

void MemoryAppendLog::start_sync() {
  const auto spread_ns =
      static_cast<uint64_t>((options_.max_sync_latency - options_.min_sync_latency).count());
  const Duration latency =
      options_.min_sync_latency + Duration(runtime_.generate_random_number() % (spread_ns + 1));
  sync_timer_.start_once(latency, [this, position = disk_.end_position_,
                                   callbacks = std::exchange(waiting_callbacks_, {})] {
    finish_sync(position, callbacks);
  });
}

void MemoryAppendLog::finish_sync(Position synced_position, const std::vector<Task>& callbacks) {
  disk_.synced_position_ = synced_position;
  for (const Task& callback : callbacks) {
    runtime_.post_task(callback);
  }
  if (!waiting_callbacks_.empty()) {
    start_sync();
  }
}

}  // namespace epochfs
