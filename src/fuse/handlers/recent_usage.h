#pragma once

#include <cstdint>
#include <optional>

#include "client/client.h"
#include "runtime/runtime.h"

namespace epochfs::fuse {

// Answers a series of statfs calls with one wait for the datacenter. `rm -r` and `find` call statfs
// to learn the type of the file system, and a build runs them dozens of times per second.
class RecentUsage {
 public:
  explicit RecentUsage(Runtime& runtime) : runtime_(runtime) {}

  // Returns a report that was obtained within the last second, and renews it in the background.
  // Must not be called from an attempt.
  [[nodiscard]] std::optional<client::SpaceUsage> find_usage(client::Client& client);
  void record_usage(const client::SpaceUsage& usage);
  // Makes the next call wait for a report that covers what is committed now.
  void discard_usage();

 private:
  Runtime& runtime_;
  std::optional<client::SpaceUsage> usage_;
  TimePoint report_time_;
  uint64_t discard_count_ = 0;
  bool is_renewing_ = false;
};

}  // namespace epochfs::fuse
