#pragma once

#include <cstdint>
#include <string_view>

#include "server/participant/block_records.h"
#include "storage/record_store.h"

// Snapshots and clones share the immutable values of a block: its content and its patches. A value
// with more than one header has a reference count. None of these functions reads a value.
namespace epochfs::server {

[[nodiscard]] bool has_block_value(const storage::RecordStore& records, const std::string& key);
[[nodiscard]] uint64_t read_reference_count(const storage::KeyValueReader& records,
                                            std::string_view value_key);

// Stores `value` under an unused key, and makes `block.header` refer to it as value `value_index`.
void store_block_value(storage::RecordStore& records, StoredBlock& block, uint64_t value_index,
                       std::string value);
// Must accompany each copy of a header.
void retain_block_values(storage::RecordStore& records, const StoredBlock& block);
// Must follow the replacement or erasure of a header, because that may save it for a snapshot.
void release_block_values(storage::RecordStore& records, const StoredBlock& block);

}  // namespace epochfs::server
