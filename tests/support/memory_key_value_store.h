#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "storage/key_value_store.h"
#include "support/work.h"

namespace epochfs {

// Copies share the values.
using MemoryRecords = std::map<std::string, std::shared_ptr<const std::string>, std::less<>>;

// The disk under a MemoryKeyValueStore. It outlives simulated processes. While no store has it
// open, a copy is a backup, assigning a copy restores an old disk, and assigning {} wipes it.
class MemoryStoreDisk {
 public:
  // Keeps a random prefix of the unflushed batches. A killed process may lose them too, because the
  // real store has no write-ahead log. Call it while no store has the disk open.
  void simulate_power_loss(uint64_t seed);

 private:
  friend class MemoryKeyValueStore;

  struct Change {
    bool erases_all = false;
    MemoryRecords writes;  // A null value deletes its key.
  };

  static void apply_change(const Change& change, MemoryRecords& records);
  void flush_changes();

  MemoryRecords flushed_records_;
  std::vector<Change> unflushed_changes_;
};

// A KeyValueStore for one thread. `disk` and `meter` must outlive it.
class MemoryKeyValueStore final : public storage::KeyValueStore {
 public:
  explicit MemoryKeyValueStore(MemoryStoreDisk& disk, WorkMeter* meter = nullptr);

  [[nodiscard]] std::optional<std::string> get_value(std::string_view key) const override;
  void scan_range(std::string_view begin, std::string_view end,
                  const storage::KeyValueVisitor& visitor) const override;
  void apply_batch(const proto::WriteBatch& batch) override;
  void flush_batches() override;
  [[nodiscard]] std::shared_ptr<const storage::KeyValueReader> create_snapshot() override;
  void erase_all() override;

 private:
  void record_change(MemoryStoreDisk::Change change);

  MemoryStoreDisk& disk_;
  WorkMeter* meter_;
  MemoryRecords records_;
};

}  // namespace epochfs
