#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "proto/storage.pb.h"
#include "storage/file.h"

namespace epochfs::storage {

// Keys below this one belong to one replica, and are not replicated.
inline constexpr std::string_view kFirstReplicatedKey = "\x01";
// Holds the position that a store reflects. If its value is damaged when the store opens, it
// reverts to the one that it had at the last flush, while all other keys keep their later values.
inline constexpr std::string_view kPositionKey("\0raft", 5);
// Every key of a replica is below this one.
inline constexpr std::string_view kKeyLimit = "\xff";

// The code of a read of damaged data that a peer may still supply. Repeat it later.
inline constexpr std::errc kRepairPendingErrorCode = std::errc::operation_in_progress;

// The keys in [begin, end).
struct KeyInterval {
  std::string begin;
  std::string end;

  [[nodiscard]] bool contains_key(std::string_view key) const { return key >= begin && key < end; }
  [[nodiscard]] bool is_single_key() const { return end == begin + '\0'; }
};

inline KeyInterval make_single_key_interval(const std::string& key) { return {key, key + '\0'}; }

inline proto::KeyInterval encode_key_interval(const KeyInterval& interval) {
  proto::KeyInterval message;
  message.set_begin(interval.begin);
  message.set_end(interval.end);
  return message;
}

inline KeyInterval decode_key_interval(const proto::KeyInterval& message) {
  return {message.begin(), message.end()};
}

// Returns whether the scan continues. The views are valid only during the call.
using KeyValueVisitor = std::function<bool(std::string_view key, std::string_view value)>;

// Reads keys in bytewise order. No method returns damaged data.
class KeyValueReader {
 public:
  virtual ~KeyValueReader() = default;

  // These two restart the process if they need a damaged key. See DamageRegistry::fail_read.
  [[nodiscard]] virtual std::optional<std::string> get_value(std::string_view key) const = 0;
  // Visits [begin, end) in ascending order. An empty `end` is unbounded. The visitor may read but
  // must not write.
  virtual void scan_range(std::string_view begin, std::string_view end,
                          const KeyValueVisitor& visitor) const = 0;

  // Like get_value, but fails for a damaged value: with kRepairPendingErrorCode, or with
  // kDamageErrorCode once no peer could supply it.
  [[nodiscard]] virtual Result<std::optional<std::string>> read_value(std::string_view key) const {
    return get_value(key);
  }
  // Like scan_range, but stops at the first damaged interval, and returns its part from `begin` on.
  [[nodiscard]] virtual std::optional<KeyInterval> scan_until_damage(
      std::string_view begin, std::string_view end, const KeyValueVisitor& visitor) const {
    scan_range(begin, end, visitor);
    return std::nullopt;
  }
};

class DamageRegistry;

// The result of KeyValueStore::verify_files.
struct FileScan {
  uint64_t next_number = 0;  // 0 if no file remains.
  uint64_t size_bytes = 0;
  std::vector<std::string> damaged_names;  // Of the files whose damage concerns no particular key.
};

// The state of one replica. It has no log of its own: after a crash it holds a prefix of the
// applied batches, including at least those before the last completed flush.
//
// An error other than damage terminates the process.
class KeyValueStore : public KeyValueReader {
 public:
  [[nodiscard]] std::optional<std::string> get_value(std::string_view key) const final {
    return get_reader().get_value(key);
  }
  void scan_range(std::string_view begin, std::string_view end,
                  const KeyValueVisitor& visitor) const final {
    get_reader().scan_range(begin, end, visitor);
  }
  [[nodiscard]] Result<std::optional<std::string>> read_value(std::string_view key) const final {
    return get_reader().read_value(key);
  }
  [[nodiscard]] std::optional<KeyInterval> scan_until_damage(
      std::string_view begin, std::string_view end, const KeyValueVisitor& visitor) const final {
    return get_reader().scan_until_damage(begin, end, visitor);
  }

  // One thread at a time may change the store, while others read it.
  virtual void apply_batch(const proto::WriteBatch& batch) = 0;
  // Blocks until all applied batches are durable. May run in the background.
  virtual void flush_batches() = 0;
  // The view may be read in the background. It must not outlive the store.
  [[nodiscard]] virtual std::shared_ptr<const KeyValueReader> create_snapshot() = 0;
  // Deletes every key, atomically and in order with the batches. All keys of the existing snapshots
  // then count as damaged.
  virtual void erase_all() = 0;

  [[nodiscard]] virtual DamageRegistry& get_damage() = 0;
  // Makes `records` the whole content of `interval`, in order with the batches. The interval stays
  // damaged if further damage is found meanwhile. A crash can only make it damaged again.
  virtual void repair_interval(const KeyInterval& interval, const proto::WriteBatch& records) = 0;
  // Reads about `limit_bytes` of the store's files from the disk, from the one with `number`
  // downwards, and records their damage. A scan of the keys after all files covers the remaining
  // bytes, also from the disk. May run in the background.
  virtual FileScan verify_files(uint64_t /*number*/, uint64_t /*limit_bytes*/) { return {}; }

 private:
  [[nodiscard]] virtual const KeyValueReader& get_reader() const = 0;
};

}  // namespace epochfs::storage
