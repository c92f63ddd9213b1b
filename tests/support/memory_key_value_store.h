#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "storage/key_value_store.h"
#include "storage/verifying_reader.h"
#include "support/work.h"

namespace epochfs {

// Copies share the values.
using MemoryRecords = std::map<std::string, std::shared_ptr<const std::string>, std::less<>>;

// The first read of one of its keys finds it, and loses the records of all of them.
struct LatentDamage {
  storage::KeyInterval interval;
  bool needs_replacement = false;
};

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
  std::vector<LatentDamage> latent_damage_;
  proto::DamageRecord damage_record_;
  proto::StoreOrigin origin_ = proto::STORE_ORIGIN_LOG;
};

// A KeyValueStore for one thread. `disk` and `meter` must outlive it.
class MemoryKeyValueStore final : public storage::KeyValueStore {
 public:
  explicit MemoryKeyValueStore(
      MemoryStoreDisk& disk, WorkMeter* meter = nullptr,
      std::function<void()> restart_process = [] {});

  void apply_batch(const proto::WriteBatch& batch) override;
  void flush_batches() override;
  [[nodiscard]] std::shared_ptr<const storage::KeyValueReader> create_snapshot() override;
  void erase_all() override;
  [[nodiscard]] storage::DamageRegistry& get_damage() override { return damage_; }
  void repair_interval(const storage::KeyInterval& interval,
                       const proto::WriteBatch& records) override;

  void add_latent_damage(LatentDamage damage) { disk_.latent_damage_.push_back(std::move(damage)); }
  // Latent or known.
  [[nodiscard]] bool has_damage() const {
    return !disk_.latent_damage_.empty() || damage_.has_damage();
  }
  // Unlike a read, it finds no damage.
  [[nodiscard]] const MemoryRecords& get_records() const { return *records_; }

 private:
  class Reader;

  [[nodiscard]] const storage::KeyValueReader& get_reader() const override { return reader_; }
  void record_change(MemoryStoreDisk::Change change);

  MemoryStoreDisk& disk_;
  WorkMeter* meter_;
  std::shared_ptr<MemoryRecords> records_ = std::make_shared<MemoryRecords>();
  storage::DamageRegistry damage_;
  storage::VerifyingReader reader_;
};

}  // namespace epochfs
