#pragma once

#include <cstdint>
#include <memory>

#include "base/units.h"
#include "storage/record_store.h"

namespace epochfs::storage {

// The stored format does not depend on these values. journal/storage-layout.md compares them.
struct PageLayout {
  // A larger page is split in two.
  uint64_t max_page_bytes = 2 * kKiB;
  // A larger value has its own physical record, which changes to its neighbors do not rewrite.
  uint64_t max_inline_value_bytes = 1280;
};

// make_record_store with a choice of layout.
[[nodiscard]] std::unique_ptr<RecordStore> make_paged_record_store(const KeyValueReader& store,
                                                                   uint64_t cache_bytes,
                                                                   PageLayout layout);

}  // namespace epochfs::storage
