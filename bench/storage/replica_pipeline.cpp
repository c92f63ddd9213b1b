#include "replica_pipeline.h"

#include <fmt/core.h>

#include <ctime>

#include "storage/file.h"
#include "storage/paged_record_store.h"
#include "unpaged_record_store.h"

namespace epochfs::storage {
namespace {

constexpr uint64_t kCacheBytes = 128 * kMiB;
constexpr uint64_t kLogBytesPerFlush = 128 * kMiB;

double read_clock_seconds(clockid_t clock) {
  timespec time{};
  ::clock_gettime(clock, &time);
  return static_cast<double>(time.tv_sec) + (1e-9 * static_cast<double>(time.tv_nsec));
}

}  // namespace

ReplicaPipeline::ReplicaPipeline(const std::filesystem::path& directory, uint64_t page_bytes)
    : page_bytes_(page_bytes),
      storage_(get_or_abort(open_storage_directory(world_.add_process({.address = "bench:1"}),
                                                   {.path = directory, .is_sync_inline = true}))) {
  storage_->get_log().replay_records([](AppendLog::Position, std::string_view) {});
  reset_records();
}

void ReplicaPipeline::commit_changes(const Changes& changes) {
  const double start_seconds = read_clock_seconds(CLOCK_THREAD_CPUTIME_ID);
  changes(*records_);
  std::string entry = records_->take_write_batch().SerializeAsString();
  leader_cpu_seconds_ += read_clock_seconds(CLOCK_THREAD_CPUTIME_ID) - start_seconds;

  proto::WriteBatch batch;
  CHECK(batch.ParseFromString(entry));
  if (!entry.empty()) {
    logged_bytes_ += entry.size();
    last_position_ = storage_->get_log().append_record(std::move(entry));
    bool is_synced = false;
    storage_->get_log().sync_records([&] { is_synced = true; });
    CHECK(world_.run_until([&] { return is_synced; }));
    storage_->get_store().apply_batch(batch);
  }
  records_->mark_batch_applied();
  if (last_position_ - flushed_position_ > kLogBytesPerFlush) {
    flush_store();
  }
}

void ReplicaPipeline::reset_records() {
  const KeyValueStore& store = storage_->get_store();
  records_ = page_bytes_ == 0
                 ? make_unpaged_record_store(store)
                 : make_paged_record_store(store, kCacheBytes, {.max_page_bytes = page_bytes_});
}

void ReplicaPipeline::print_table_header() {
  fmt::print("| Phase | Page bytes | Wall µs | Leader CPU µs | Replica CPU µs | Log bytes |\n");
  fmt::print("|---|---|---|---|---|---|\n");
}

void ReplicaPipeline::measure_phase(std::string_view name, uint64_t operation_count,
                                    const Task& run_phase) {
  logged_bytes_ = 0;
  leader_cpu_seconds_ = 0;
  const double start_wall_seconds = read_clock_seconds(CLOCK_MONOTONIC);
  const double start_cpu_seconds = read_clock_seconds(CLOCK_PROCESS_CPUTIME_ID);
  run_phase();
  flush_store();
  const double wall_seconds = read_clock_seconds(CLOCK_MONOTONIC) - start_wall_seconds;
  const double cpu_seconds = read_clock_seconds(CLOCK_PROCESS_CPUTIME_ID) - start_cpu_seconds;
  const double scale = 1e6 / static_cast<double>(operation_count);
  fmt::print("| {} | {} | {:.2f} | {:.2f} | {:.2f} | {} |\n", name, page_bytes_,
             wall_seconds * scale, leader_cpu_seconds_ * scale,
             (cpu_seconds - leader_cpu_seconds_) * scale, logged_bytes_ / operation_count);
}

void ReplicaPipeline::flush_store() {
  storage_->get_store().flush_batches();
  flushed_position_ = last_position_;
  storage_->get_log().trim_records(flushed_position_);
}

}  // namespace epochfs::storage
