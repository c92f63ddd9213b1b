#pragma once

#include <rocksdb/db.h>

#include <atomic>
#include <condition_variable>
#include <cstdint>
#include <memory>
#include <mutex>
#include <set>

#include "storage/damage_registry.h"
#include "storage/damaged_files.h"
#include "storage/verifying_reader.h"

namespace epochfs::storage {

// The database that a store shares with its snapshots, and can close under them. Thread-safe.
class SharedDatabase {
 public:
  SharedDatabase(DamageRegistry& damage, DamagedFiles& damaged_files)
      : damage_(damage), damaged_files_(damaged_files) {}

  void set_database(std::unique_ptr<rocksdb::DB> database);
  // Waits for the results of acquire_handle, and invalidates all snapshots.
  void close_database();
  // Keeps the database open. Null while it is closed.
  [[nodiscard]] std::shared_ptr<rocksdb::DB> acquire_handle();

  // Neither result may outlive this object. A closed database reads as empty.
  [[nodiscard]] VerifyingReader create_reader();
  [[nodiscard]] std::shared_ptr<const KeyValueReader> create_snapshot();
  // A scan keeps the files that a compaction replaces. It ends without any write.
  void wait_for_snapshot_scans() const;

  // Held while a reader confirms and records the damage of a value.
  [[nodiscard]] std::mutex& get_diagnosis_mutex() { return diagnosis_mutex_; }

 private:
  class Reader;

  DamageRegistry& damage_;
  DamagedFiles& damaged_files_;
  std::mutex diagnosis_mutex_;
  std::atomic<int> snapshot_scan_count_ = 0;
  std::atomic<uint64_t> scan_generation_ = 0;  // How often that count has returned to 0.
  std::mutex mutex_;                           // Guards the following members.
  std::condition_variable handle_released_;
  std::unique_ptr<rocksdb::DB> database_;
  int handle_count_ = 0;
  std::set<const Reader*> snapshot_readers_;  // Those of `database_`.
};

}  // namespace epochfs::storage
