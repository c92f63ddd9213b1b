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

// A store with a higher value is more likely to lack records that release 0.4.0 has dropped.
[[nodiscard]] int get_risk_level(proto::StoreOrigin origin);
// Whether a store with STORE_ORIGIN_LOG must replace one with `origin`.
[[nodiscard]] inline bool needs_reference(proto::StoreOrigin origin) {
  return get_risk_level(origin) > get_risk_level(proto::STORE_ORIGIN_UNKNOWN);
}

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
    std::function<void()> mark_as_copy = [] {};
    std::function<void()> mark_as_suspect_copy = [] {};
  };

  // `record` is the one that the previous process has stored.
  DamageRegistry(const proto::DamageRecord& record, Callbacks callbacks);

  [[nodiscard]] const std::shared_ptr<KeyIntervalSet>& get_intervals() const { return intervals_; }
  // Returns the intervals of a snapshot that is taken after this call. A repair does not change the
  // snapshot, so the result only grows.
  [[nodiscard]] std::shared_ptr<KeyIntervalSet> create_snapshot_intervals();
  // Makes every key of every existing snapshot unreadable.
  void invalidate_snapshots();

  // The store's values in `interval` may be wrong.
  void add_interval(const KeyInterval& interval);
  // The store's files hold the right values, so the damage ends if they become readable again.
  void add_unreadable_interval(const KeyInterval& interval);
  // Returns the intervals to which only add_unreadable_interval has contributed.
  [[nodiscard]] std::vector<KeyInterval> list_unreadable_intervals() const;
  // Whether add_interval has added a part of `interval`.
  [[nodiscard]] bool has_wrong_values(const KeyInterval& interval) const {
    return wrong_intervals_.find_overlap(interval.begin, interval.end).has_value();
  }
  // Does nothing if the intervals no longer have `generation`.
  void remove_interval(const KeyInterval& interval, uint64_t generation);
  // `keys` have new and durable values.
  void remove_keys(const std::vector<std::string>& keys);
  void clear_damage();
  [[nodiscard]] bool has_damage() const;

  // No peer could supply the interval that starts at `begin`, so a read must not wait for it.
  void mark_unrepairable(const std::string& begin);
  [[nodiscard]] bool is_unrepairable(const KeyInterval& interval) const;

  // Replaces the set of damaged files, and adds `unreadable_intervals` in the same record. The
  // store needs a replacement while `has_unusable_file`.
  void set_damaged_files(std::set<std::string> names, bool has_unusable_file,
                         const std::vector<KeyInterval>& unreadable_intervals);
  // Whether a restart would rebuild all unusable files. Not durable.
  void set_rebuildable(bool is_rebuildable) { is_rebuildable_ = is_rebuildable; }
  [[nodiscard]] bool is_rebuildable() const { return is_rebuildable_ && !has_unexplained_damage_; }
  [[nodiscard]] bool has_damaged_file() const { return has_damaged_file_; }
  void add_damaged_file(const std::string& name);
  [[nodiscard]] std::set<std::string> list_damaged_files() const;

  // The store has damage that no write can remove, and whose end no inspection can confirm.
  void require_replacement();
  [[nodiscard]] bool has_unexplained_damage() const { return has_unexplained_damage_; }
  [[nodiscard]] bool needs_replacement() const {
    return has_unexplained_damage_ || has_unusable_file_;
  }
  // The store has damage at an unknown key.
  void set_needs_scrub(bool needs_scrub);
  [[nodiscard]] bool needs_scrub() const { return needs_scrub_; }

  // Precedes a repair from a store that may be wrong.
  void forget_origin() {
    callbacks_.mark_as_copy();
    origin_ = proto::STORE_ORIGIN_UNKNOWN;
  }
  // Lasts until the store is erased.
  void mark_as_suspect_copy() {
    callbacks_.mark_as_suspect_copy();
    origin_ = proto::STORE_ORIGIN_SUSPECT_COPY;
  }
  // Neither of these two is durable. clear_damage makes the origin unknown.
  void set_origin(proto::StoreOrigin origin) { origin_ = origin; }
  [[nodiscard]] proto::StoreOrigin get_origin() const { return origin_; }
  // Whether a current store of the shard is known to hold all that the retired files may hold.
  void set_retired_files_redundant(bool are_redundant) {
    are_retired_files_redundant_ = are_redundant;
  }
  [[nodiscard]] bool are_retired_files_redundant() const { return are_retired_files_redundant_; }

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
  std::atomic<bool> has_unexplained_damage_;
  std::atomic<bool> has_unusable_file_;
  std::atomic<bool> has_damaged_file_;
  std::atomic<bool> needs_scrub_;
  std::atomic<bool> is_rebuildable_ = false;
  std::atomic<proto::StoreOrigin> origin_ = proto::STORE_ORIGIN_UNKNOWN;
  std::atomic<bool> are_retired_files_redundant_ = false;
  mutable std::mutex mutex_;  // Serializes the changes, and guards the following members.
  std::vector<std::weak_ptr<KeyIntervalSet>> snapshot_intervals_;
  std::set<std::string> unrepairable_begins_;
  KeyIntervalSet wrong_intervals_;  // The part of `intervals_` that add_interval has added.
  std::set<std::string> damaged_file_names_;
};

}  // namespace epochfs::storage
