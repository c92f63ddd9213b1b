#pragma once

#include <atomic>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <mutex>
#include <optional>
#include <thread>

#include "storage/file.h"

namespace epochfs::storage {

// Watches the free space of a node's disk, and holds some of it back in an unlinked ballast file.
// When the disk fills up, it releases the ballast, so that the node can still store the writes that
// it has promised, and deletions. Thread-safe.
class DiskMonitor {
 public:
  // `disk_bytes` is the space that the node may use in `directory`. With `enforces_limit`, the
  // headroom also ends where the files in `directory` reach that amount. `is_stop_pending` reports
  // a request to stop that precedes begin_shutdown, and must be thread-safe.
  DiskMonitor(std::filesystem::path directory, uint64_t disk_bytes, uint64_t max_ballast_bytes,
              bool enforces_limit, std::function<bool()> is_stop_pending);

  // How much further data the node may promise to store. It is 0 while the ballast is released, and
  // is rounded down so that it changes rarely.
  [[nodiscard]] uint64_t get_headroom_bytes() const { return headroom_bytes_; }
  [[nodiscard]] uint64_t get_free_bytes() const { return free_bytes_; }
  // What a compaction may take while it runs.
  [[nodiscard]] uint64_t get_temporary_bytes() const;
  // Whether garbage is worth collecting at any cost.
  [[nodiscard]] bool is_space_scarce() const { return usable_bytes_ < scarcity_bytes_; }
  // Whether half of that margin is used up too. It first measures the space again, unless the disk
  // is far from that.
  [[nodiscard]] bool check_space_shortage();

  // Called by a writer that got ENOSPC, before it repeats the write. Releases the ballast, or
  // blocks briefly if that is gone. A process that is to stop ends instead of blocking.
  void wait_for_space();
  void begin_shutdown() { is_shutting_down_ = true; }

 private:
  void measure_directory(bool is_forced);
  void update_headroom(bool is_forced = false);
  void create_ballast();
  void release_ballast();

  const std::filesystem::path directory_;
  const std::optional<uint64_t> limit_bytes_;
  const std::function<bool()> is_stop_pending_;
  const uint64_t ballast_bytes_;
  const uint64_t min_free_bytes_;  // The ballast is released below this.
  const uint64_t scarcity_bytes_;
  std::atomic<uint64_t> headroom_bytes_ = 0;
  std::atomic<uint64_t> free_bytes_ = 0;
  std::atomic<uint64_t> usable_bytes_ = 0;  // Free, and within the limit.
  std::mutex measurement_mutex_;            // Precedes `mutex_`, and guards the next two members.
  uint64_t remaining_limit_bytes_ = UINT64_MAX;
  std::chrono::steady_clock::time_point next_measurement_time_;
  std::atomic<bool> is_shutting_down_ = false;
  std::mutex mutex_;
  std::optional<File> ballast_;
  bool is_full_ = true;  // False also where the file system supports no ballast.
  bool has_reported_wait_ = false;
  std::jthread thread_;
};

}  // namespace epochfs::storage
