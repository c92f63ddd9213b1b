#pragma once

#include <rocksdb/db.h>

#include <cstdint>
#include <vector>

#include "storage/damage_registry.h"
#include "storage/damaged_files.h"
#include "storage/verifying_reader.h"

namespace epochfs::storage {

// Reads a store's damaged data again, because a read error may end while no peer has a copy.
// One thread at a time may use it. `raw_reader` reads `database`.
class DamageRecheck {
 public:
  struct ReadableIntervals {
    std::vector<KeyInterval> intervals;
    uint64_t generation = 0;  // Of the damaged intervals, before the reads.
  };

  DamageRecheck(DamageRegistry& damage, DamagedFiles& files) : damage_(damage), files_(files) {}

  // Call it about once a second. The interval between two reads doubles while no damage is added.
  void advance_tick(rocksdb::DB& database, const RawReader& raw_reader);
  // Relies on the latest inspection of the damaged files.
  [[nodiscard]] ReadableIntervals find_readable_intervals(rocksdb::DB& database,
                                                          const RawReader& raw_reader) const;
  // Also finishes the repairs. No repair may run concurrently.
  void remove_intervals(rocksdb::DB& database, const ReadableIntervals& readable);

 private:
  DamageRegistry& damage_;
  DamagedFiles& files_;
  uint64_t generation_ = 0;
  uint64_t tick_count_ = 0;  // Since the intervals have had `generation_`.
};

}  // namespace epochfs::storage
