#pragma once

#include <deque>
#include <functional>
#include <list>
#include <optional>
#include <vector>

#include "base/lifetime.h"
#include "disk_cache/segment_files.h"
#include "runtime/timer.h"

namespace epochfs::disk_cache {

// Reads values in the background. With a timeout, a disk that hangs causes misses, and blocks only
// some of the runtime's background threads.
class ReadQueue {
 public:
  // Runs as a later task. Receives nothing if the disk has stalled.
  using Callback = std::function<void(std::optional<std::vector<ValueRead>>)>;

  ReadQueue(Runtime& runtime, SegmentFiles files, std::optional<Duration> timeout)
      : runtime_(runtime), files_(std::move(files)), timeout_(timeout) {}

  void read_values(std::vector<ValueRead> reads, Callback on_read);

 private:
  struct Job {
    std::vector<ValueRead> reads;
    Callback on_read;
  };

  void start_jobs();
  void handle_timeout();

  Runtime& runtime_;
  const SegmentFiles files_;
  const std::optional<Duration> timeout_;
  std::deque<Job> queued_jobs_;
  std::list<Callback> running_callbacks_;  // Null once it has timed out.
  bool is_stalled_ = false;
  Timer timer_{runtime_};
  Lifetime lifetime_;
};

}  // namespace epochfs::disk_cache
