#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <string_view>

#include "storage/key_value_store.h"

namespace epochfs::storage {

// A leader's view of its shard: an ordered map of records that reflects every change at once, and
// turns the changes into write batches for replication. It decides the physical layout, and uses
// only physical keys that do not start with byte 0, which belong to the replica.
//
// Keys are not empty. Records whose keys differ in the first byte never share a physical record.
// A leader that loses its term destroys the view.
class RecordStore : public KeyValueReader {
 public:
  virtual void put_record(std::string_view key, std::string value) = 0;
  virtual void erase_record(std::string_view key) = 0;
  // Like scan_range, but does not read the values, which may be large.
  virtual void scan_keys(std::string_view begin, std::string_view end,
                         const std::function<bool(std::string_view key)>& visitor) const = 0;

  // Approximate size of the batch that take_write_batch would return, before compression.
  [[nodiscard]] virtual uint64_t get_pending_bytes() const = 0;
  // Returns the changes since the previous call.
  [[nodiscard]] virtual proto::WriteBatch take_write_batch() = 0;
  // Reports that the underlying store has applied the oldest batch not yet reported.
  virtual void mark_batch_applied() = 0;
};

// `store` must outlive the result, and change only through the result's batches.
[[nodiscard]] std::unique_ptr<RecordStore> make_record_store(const KeyValueReader& store,
                                                             uint64_t cache_bytes);

}  // namespace epochfs::storage
