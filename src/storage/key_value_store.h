#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "proto/storage.pb.h"

namespace epochfs::storage {

// Returns whether the scan continues. The views are valid only during the call.
using KeyValueVisitor = std::function<bool(std::string_view key, std::string_view value)>;

// Reads keys in bytewise order.
class KeyValueReader {
 public:
  virtual ~KeyValueReader() = default;

  [[nodiscard]] virtual std::optional<std::string> get_value(std::string_view key) const = 0;
  // Visits [begin, end) in ascending order. An empty `end` is unbounded. The visitor may read but
  // must not write.
  virtual void scan_range(std::string_view begin, std::string_view end,
                          const KeyValueVisitor& visitor) const = 0;
};

// The state of one replica. It has no log of its own: after a crash it holds a prefix of the
// applied batches, including at least those before the last completed flush.
//
// An I/O error or a checksum mismatch terminates the process; the implementation arranges for the
// next open to report the damage.
class KeyValueStore : public KeyValueReader {
 public:
  // One thread at a time may change the store, while others read it.
  virtual void apply_batch(const proto::WriteBatch& batch) = 0;
  // Blocks until all applied batches are durable. May run in the background.
  virtual void flush_batches() = 0;
  // The view may be read in the background. It must not outlive the store.
  [[nodiscard]] virtual std::shared_ptr<const KeyValueReader> create_snapshot() = 0;
  // Deletes every key, atomically and in order with the batches.
  virtual void erase_all() = 0;
};

}  // namespace epochfs::storage
