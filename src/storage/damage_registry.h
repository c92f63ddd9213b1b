#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "proto/storage.pb.h"
#include "storage/key_value_store.h"

namespace epochfs::storage {

// A set of keys, as disjoint intervals. Thread-safe.
class KeyIntervalSet {
 public:
  void add_interval(KeyInterval interval);
  void remove_interval(const KeyInterval& interval);
  // Returns the first interval that overlaps [begin, end). An empty `end` is unbounded.
  [[nodiscard]] std::optional<KeyInterval> find_overlap(std::string_view begin,
                                                        std::string_view end) const;
  [[nodiscard]] std::vector<KeyInterval> list_intervals() const;
  [[nodiscard]] size_t get_interval_count() const { return interval_count_; }
  // The number of calls of add_interval.
  [[nodiscard]] uint64_t get_generation() const { return generation_; }

 private:
  mutable std::mutex mutex_;
  std::map<std::string, std::string, std::less<>> begins_by_end_;
  std::atomic<size_t> interval_count_ = 0;
  std::atomic<uint64_t> generation_ = 0;
};

// What is known to be damaged in one store. Thread-safe.
//
// The store may hold wrong values for the keys of a damaged interval, so no read returns them. Each
// change is durable when its method returns.
class DamageRegistry {
 public:
  struct Callbacks {
    std::function<void(const proto::DamageRecord&)> store_record = [](const auto&) {};
    // Restarts the process. The process terminates if it returns.
    std::function<void()> restart_process = [] {};
  };

  // `record` is the one that the previous process has stored.
  DamageRegistry(const proto::DamageRecord& record, Callbacks callbacks);

  [[nodiscard]] const std::shared_ptr<KeyIntervalSet>& get_intervals() const { return intervals_; }
  // Returns the intervals of a snapshot that is taken after this call. A repair does not change the
  // snapshot, so the result only grows.
  [[nodiscard]] std::shared_ptr<KeyIntervalSet> create_snapshot_intervals();
  // Makes every key of every existing snapshot unreadable.
  void invalidate_snapshots();

  void add_interval(const KeyInterval& interval);
  // Does nothing if the intervals no longer have `generation`.
  void remove_interval(const KeyInterval& interval, uint64_t generation);
  // `keys` have new and durable values.
  void remove_keys(const std::vector<std::string>& keys);
  void clear_damage();
  [[nodiscard]] bool has_damage() const;

  // No peer could supply the interval that starts at `begin`, so a read must not wait for it.
  void mark_unrepairable(const std::string& begin);
  [[nodiscard]] bool is_unrepairable(const KeyInterval& interval) const;

  // The store has damage that no write can remove.
  void require_replacement();
  [[nodiscard]] bool needs_replacement() const { return needs_replacement_; }
  // The store has damage at an unknown key.
  void set_needs_scrub(bool needs_scrub);
  [[nodiscard]] bool needs_scrub() const { return needs_scrub_; }

  // For a caller that cannot continue without `key`, which is in a damaged interval. The next
  // process does not serve the shard until that key is repaired.
  [[noreturn]] void fail_read(std::string_view key);
  [[nodiscard]] bool lacks_required_key() const;
  [[noreturn]] void restart_process(std::string_view reason) const;

 private:
  [[nodiscard]] proto::DamageRecord encode_record() const;
  void add_to_snapshots(const KeyInterval& interval);

  const Callbacks callbacks_;
  const std::string required_key_;
  const std::shared_ptr<KeyIntervalSet> intervals_ = std::make_shared<KeyIntervalSet>();
  std::atomic<bool> needs_replacement_;
  std::atomic<bool> needs_scrub_;
  mutable std::mutex mutex_;  // Serializes the changes, and guards the following members.
  std::vector<std::weak_ptr<KeyIntervalSet>> snapshot_intervals_;
  std::set<std::string> unrepairable_begins_;
};

}  // namespace epochfs::storage
