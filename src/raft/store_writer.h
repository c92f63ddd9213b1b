#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <shared_mutex>
#include <vector>

#include "base/lifetime.h"
#include "runtime/runtime.h"
#include "storage/key_value_store.h"

namespace epochfs::raft {

// Changes a KeyValueStore in the background and in order, so that a write stall of the store delays
// no heartbeat, vote or acknowledgement. The caller bounds the amount that it queues.
class StoreWriter {
 public:
  struct Write {
    bool erases_all = false;       // Before `batch` is applied.
    bool is_suspect_copy = false;  // The store gets that mark before `batch`.
    proto::WriteBatch batch;
    // If set, `batch` is the whole content of this interval.
    std::optional<storage::KeyInterval> repaired_interval;
    std::optional<storage::KeyInterval> damaged_interval;  // Recorded after `batch` is applied.
    Task on_written;                                       // May be null.
  };

  StoreWriter(Runtime& runtime, storage::KeyValueStore& store) : runtime_(runtime), store_(store) {}
  // Waits for the running write and flush, and drops the others.
  ~StoreWriter();

  void add_write(Write write);
  // Makes the finished writes durable.
  void flush_in_background(Task on_flushed);

  // Runs `work` in any order with the writes. Neither task starts once this object is destroyed.
  void use_store_in_background(Task work, Task on_done);

  void advance_tick() { busy_tick_count_ += is_writing_ ? 1 : 0; }
  // The number of ticks since the running group of writes began, or 0.
  [[nodiscard]] uint64_t get_busy_tick_count() const { return busy_tick_count_; }

 private:
  // Keeps background work away from the store once this object is destroyed.
  struct Gate {
    std::shared_mutex mutex;
    bool is_closed = false;
  };

  void start_queued_writes();

  Runtime& runtime_;
  storage::KeyValueStore& store_;
  std::vector<Write> queued_writes_;
  bool is_writing_ = false;
  uint64_t busy_tick_count_ = 0;
  std::shared_ptr<Gate> gate_ = std::make_shared<Gate>();
  Lifetime lifetime_;
};

}  // namespace epochfs::raft
