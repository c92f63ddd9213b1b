#pragma once

#include <chrono>
#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "base/lifetime.h"
#include "runtime/timer.h"
#include "storage/append_log.h"
#include "support/work.h"

namespace epochfs {

// The disk under a MemoryAppendLog. It outlives simulated processes. While no log has it open, a
// copy is a backup, assigning a copy restores an old disk, and assigning {} wipes it.
class MemoryLogDisk {
 public:
  // Keeps a random prefix of the unsynced records. A killed process may lose them too, because the
  // real log buffers them. Call it while no log has the disk open.
  void simulate_power_loss(uint64_t seed);

  // Size of the records that have not been trimmed.
  [[nodiscard]] uint64_t get_untrimmed_bytes() const;

 private:
  friend class MemoryAppendLog;

  std::map<storage::AppendLog::Position, std::string> records_;
  storage::AppendLog::Position trim_position_ = 0;
  storage::AppendLog::Position synced_position_ = 0;
  storage::AppendLog::Position end_position_ = 0;
};

struct MemoryLogOptions {
  Duration min_sync_latency = std::chrono::microseconds(100);
  Duration max_sync_latency = std::chrono::milliseconds(2);
};

// An AppendLog whose sync latency and trimming depend on the runtime's random numbers. As in the
// real log, some trimmed records reappear in the next replay. `disk` and `meter` must outlive it.
class MemoryAppendLog final : public storage::AppendLog {
 public:
  MemoryAppendLog(Runtime& runtime, MemoryLogDisk& disk, MemoryLogOptions options = {},
                  WorkMeter* meter = nullptr);

  void replay_records(const Visitor& visitor) override;
  Position append_record(std::string record) override;
  void sync_records(std::function<void()> on_synced) override;
  [[nodiscard]] Result<std::string> read_record(Position position) const override;
  void trim_records(Position position) override;

  // Unlike replay_records, it has no effect on the log or the simulation.
  void visit_records(const Visitor& visitor) const;
  // Visits the records that a power loss could lose now.
  void visit_unsynced_records(const Visitor& visitor) const;

  // Applies to the syncs that start later.
  void set_options(MemoryLogOptions options) { options_ = options; }

 private:
  void start_sync();
  void finish_sync(Position synced_position, const std::vector<Task>& callbacks);

  Runtime& runtime_;
  MemoryLogDisk& disk_;
  MemoryLogOptions options_;
  WorkMeter* meter_;
  std::vector<Task> waiting_callbacks_;
  Timer sync_timer_;
  Lifetime lifetime_;
};

}  // namespace epochfs
