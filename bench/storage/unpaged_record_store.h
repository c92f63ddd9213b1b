#pragma once

#include <memory>

#include "storage/record_store.h"

namespace epochfs::storage {

// The baseline layout: one physical record for each key, and no cache. It is correct only if each
// batch is applied before the next read, and if no change is pending during a scan.
[[nodiscard]] std::unique_ptr<RecordStore> make_unpaged_record_store(const KeyValueReader& store);

}  // namespace epochfs::storage
