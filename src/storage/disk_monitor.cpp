#include "storage/disk_monitor.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <bit>
#include <cstdlib>
#include <utility>

#include "base/directory_size.h"
#include "base/probe.h"
#include "storage/periodic_thread.h"

namespace epochfs::storage {
namespace {

constexpr Duration kPollInterval = std::chrono::milliseconds(200);
constexpr Duration kRetryDelay = std::chrono::milliseconds(100);
// Measuring a large directory takes at most this fraction of the time.
constexpr int kMeasurementTimeDivisor = 20;

// Keeps the three most significant bits.
uint64_t round_down(uint64_t value) {
  const uint64_t step = std::max<uint64_t>(std::bit_floor(value) / 4, 1);
  return value / step * step;
}

}  // namespace

DiskMonitor::DiskMonitor(std::filesystem::path directory, uint64_t disk_bytes,
                         uint64_t max_ballast_bytes, bool enforces_limit,
                         std::function<bool()> is_stop_pending)
    : directory_(std::move(directory)),
      limit_bytes_(enforces_limit ? std::optional(disk_bytes) : std::nullopt),
      is_stop_pending_(std::move(is_stop_pending)),
      ballast_bytes_(std::min(disk_bytes / 8, max_ballast_bytes)),
      min_free_bytes_(ballast_bytes_ / 2),
      scarcity_bytes_(std::min(disk_bytes / 2, 2 * kGiB)) {
  update_headroom();
  thread_ = start_periodic_thread(kPollInterval, [this](const auto&) { update_headroom(); });
}

// The rest is for the writes that arrive meanwhile. At the limit, as on a full disk, the size of
// the ballast remains available for freeing space.
uint64_t DiskMonitor::get_temporary_bytes() const {
  const uint64_t size_bytes =
      std::min<uint64_t>(free_bytes_, std::max<uint64_t>(usable_bytes_, ballast_bytes_));
  return size_bytes - std::clamp<uint64_t>(headroom_bytes_, size_bytes / 4, size_bytes / 2);
}

void DiskMonitor::wait_for_space() {
  {
    const std::lock_guard lock(mutex_);
    if (!is_full_) {
      release_ballast();
      return;
    }
    if (!std::exchange(has_reported_wait_, true)) {
      spdlog::error("writes in directory={:?} wait until its disk has free space",
                    directory_.string());
    }
  }
  PROBE("storage.write_waits_for_space");
  if (is_shutting_down_ || is_stop_pending_()) {
    // Equivalent to a crash, from which the files recover.
    std::quick_exit(EXIT_SUCCESS);
  }
  std::this_thread::sleep_for(kRetryDelay);
}

bool DiskMonitor::check_space_shortage() {
  if (usable_bytes_ < 2 * scarcity_bytes_) {
    update_headroom(/*is_forced=*/true);
  }
  return usable_bytes_ < scarcity_bytes_ / 2;
}

void DiskMonitor::measure_directory(bool is_forced) {
  const auto start_time = std::chrono::steady_clock::now();
  if (limit_bytes_ && (is_forced || start_time >= next_measurement_time_)) {
    const uint64_t used_bytes = measure_allocated_bytes(directory_) + ballast_bytes_;
    remaining_limit_bytes_ = *limit_bytes_ - std::min(*limit_bytes_, used_bytes);
    next_measurement_time_ =
        start_time + (kMeasurementTimeDivisor * (std::chrono::steady_clock::now() - start_time));
  }
}

void DiskMonitor::update_headroom(bool is_forced) {
  const std::lock_guard measurement_lock(measurement_mutex_);
  measure_directory(is_forced);
  const std::lock_guard lock(mutex_);
  std::error_code error;
  const uint64_t free_bytes = std::filesystem::space(directory_, error).available;
  if (error) {
    return;
  }
  free_bytes_ = free_bytes;
  if (is_full_ && free_bytes > ballast_bytes_ + (2 * min_free_bytes_)) {
    create_ballast();
  } else if (!is_full_ && free_bytes < min_free_bytes_) {
    release_ballast();
  }
  const uint64_t usable_bytes = std::min<uint64_t>(free_bytes_, remaining_limit_bytes_);
  usable_bytes_ = usable_bytes;
  // Data is written twice: to the log, and to the store.
  headroom_bytes_ =
      is_full_ ? 0 : round_down((usable_bytes - std::min(usable_bytes, min_free_bytes_)) / 2);
}

void DiskMonitor::create_ballast() {
  Result<File> file = File::open_path(directory_, O_TMPFILE | O_WRONLY);
  const Result<void> result =
      file ? file->allocate_blocks(ballast_bytes_) : tl::unexpected(file.error());
  if (result) {
    ballast_ = std::move(*file);
    free_bytes_ -= ballast_bytes_;
  } else if (is_disk_full(result.error())) {
    return;
  } else {
    spdlog::warn("no space is held back for a full disk: {}", result.error().message);
  }
  is_full_ = false;
  has_reported_wait_ = false;
  spdlog::info("the disk of directory={:?} accepts new data", directory_.string());
}

void DiskMonitor::release_ballast() {
  PROBE("storage.ballast_released");
  ballast_.reset();
  is_full_ = true;
  headroom_bytes_ = 0;
  spdlog::warn("the disk of directory={:?} is full; new data is refused until it has free_bytes={}",
               directory_.string(), ballast_bytes_ + (2 * min_free_bytes_));
}

}  // namespace epochfs::storage
