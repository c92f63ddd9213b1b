#pragma once

// The parts of a KeyValueStore that end damage.

#include "storage/key_value_store.h"
#include "storage/verifying_reader.h"

namespace epochfs::storage {

// Implements KeyValueStore::repair_interval. `raw_reader` reads `store`.
void rewrite_interval(KeyValueStore& store, RawReader& raw_reader, const KeyInterval& interval,
                      const proto::WriteBatch& records);

// Call it after `store` has applied `batch`. An overwritten value is no longer damaged.
void clear_overwritten_damage(KeyValueStore& store, const proto::WriteBatch& batch);

}  // namespace epochfs::storage
