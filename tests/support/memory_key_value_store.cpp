#include "support/memory_key_value_store.h"

#include <algorithm>
#include <random>
#include <utility>

#include "storage/store_repair.h"
#include "support/allocation_counter.h"

namespace epochfs {

class MemoryKeyValueStore::Reader final : public storage::RawReader {
 public:
  Reader(MemoryKeyValueStore& store, std::shared_ptr<const MemoryRecords> records)
      : store_(store), records_(std::move(records)) {}

  [[nodiscard]] Result<std::optional<std::string>> read_value(std::string_view key) const override {
    if (const LatentDamage* damage = find_damage(key);
        damage != nullptr && damage->interval.begin <= key) {
      return make_error(storage::kDamageErrorCode, "latent damage");
    }
    const auto record = records_->find(key);
    const bool exists = record != records_->end();
    charge_work(store_.meter_,
                {.read_count = 1, .size_bytes = exists ? record->second->size() : 0});
    return exists ? std::optional(*record->second) : std::nullopt;
  }

  [[nodiscard]] Result<void> scan_range(std::string_view begin, std::string_view end,
                                        const storage::KeyValueVisitor& visitor) const override {
    const LatentDamage* damage = find_damage(begin);
    const bool is_damaged = damage != nullptr && (end.empty() || damage->interval.begin < end);
    const std::string end_key(is_damaged ? damage->interval.begin : end);
    charge_work(store_.meter_, {.read_count = 1});
    for (auto record = records_->lower_bound(begin);
         record != records_->end() && (end_key.empty() || record->first < end_key); ++record) {
      charge_work(store_.meter_, {.scanned_count = 1, .size_bytes = record->second->size()});
      if (!visitor(record->first, *record->second)) {
        return {};
      }
    }
    if (is_damaged) {
      return make_error(storage::kDamageErrorCode, "latent damage");
    }
    return {};
  }

  std::optional<std::string> record_damage(std::string_view key, const Error& /*error*/) override {
    std::vector<LatentDamage>& latent_damage = store_.disk_.latent_damage_;
    const auto position = latent_damage.begin() + (find_damage(key) - latent_damage.data());
    const LatentDamage damage = std::move(*position);
    latent_damage.erase(position);
    if (damage.needs_replacement) {
      store_.damage_.require_replacement();
    }
    store_.damage_.add_interval(damage.interval);
    MemoryStoreDisk::Change change;
    for (auto record = store_.records_->lower_bound(damage.interval.begin);
         record != store_.records_->lower_bound(damage.interval.end); ++record) {
      change.writes[record->first] = nullptr;
    }
    store_.record_change(std::move(change));
    store_.flush_batches();
    return std::nullopt;
  }

 private:
  // Returns the first one that ends after `key`, or null.
  [[nodiscard]] const LatentDamage* find_damage(std::string_view key) const {
    const LatentDamage* first = nullptr;
    for (const LatentDamage& damage : store_.disk_.latent_damage_) {
      if (damage.interval.end > key &&
          (first == nullptr || damage.interval.begin < first->interval.begin)) {
        first = &damage;
      }
    }
    return first;
  }

  MemoryKeyValueStore& store_;
  std::shared_ptr<const MemoryRecords> records_;
};

void MemoryStoreDisk::simulate_power_loss(uint64_t seed) {
  unflushed_changes_.resize(std::mt19937_64(seed)() % (unflushed_changes_.size() + 1));
}

void MemoryStoreDisk::apply_change(const Change& change, MemoryRecords& records) {
  if (change.erases_all) {
    records.clear();
  }
  for (const auto& [key, value] : change.writes) {
    if (value) {
      records.insert_or_assign(key, value);
    } else {
      records.erase(key);
    }
  }
}

void MemoryStoreDisk::flush_changes() {
  for (const Change& change : std::exchange(unflushed_changes_, {})) {
    apply_change(change, flushed_records_);
  }
}

MemoryKeyValueStore::MemoryKeyValueStore(MemoryStoreDisk& disk, WorkMeter* meter,
                                         std::function<void()> restart_process)
    : disk_(disk),
      meter_(meter),
      damage_(
          disk.damage_record_,
          {.store_record =
               [&disk](const proto::DamageRecord& record) { disk.damage_record_ = record; },
           .restart_process = std::move(restart_process),
           .mark_as_copy = [&disk] { disk.origin_ = proto::STORE_ORIGIN_UNKNOWN; },
           .mark_as_suspect_copy = [&disk] { disk.origin_ = proto::STORE_ORIGIN_SUSPECT_COPY; }}),
      reader_(std::make_unique<Reader>(*this, records_), damage_, damage_.get_intervals()) {
  disk_.flush_changes();
  *records_ = disk_.flushed_records_;
  damage_.set_origin(disk_.origin_);
}

void MemoryKeyValueStore::apply_batch(const proto::WriteBatch& batch) {
  MemoryStoreDisk::Change change;
  for (const proto::KeyValueWrite& write : batch.writes()) {
    charge_work(meter_, {.written_count = 1, .size_bytes = write.value().size()});
    change.writes[write.key()] =
        write.has_value() ? std::make_shared<const std::string>(write.value()) : nullptr;
  }
  record_change(std::move(change));
  storage::clear_overwritten_damage(*this, batch);
}

void MemoryKeyValueStore::repair_interval(const storage::KeyInterval& interval,
                                          const proto::WriteBatch& records) {
  storage::rewrite_interval(*this, reader_.get_raw_reader(), interval, records);
}

void MemoryKeyValueStore::flush_batches() {
  const UncountedAllocationScope uncounted;
  disk_.flush_changes();
}

std::shared_ptr<const storage::KeyValueReader> MemoryKeyValueStore::create_snapshot() {
  const UncountedAllocationScope uncounted;  // The real store copies nothing.
  return std::make_shared<storage::VerifyingReader>(
      std::make_unique<Reader>(*this, std::make_shared<MemoryRecords>(*records_)), damage_,
      damage_.create_snapshot_intervals());
}

void MemoryKeyValueStore::erase_all() {
  damage_.invalidate_snapshots();
  record_change({.erases_all = true});
  flush_batches();
  disk_.latent_damage_.clear();
  disk_.origin_ = proto::STORE_ORIGIN_UNKNOWN;
  damage_.clear_damage();
}

void MemoryKeyValueStore::record_change(MemoryStoreDisk::Change change) {
  MemoryStoreDisk::apply_change(change, *records_);
  disk_.unflushed_changes_.push_back(std::move(change));
}

}  // namespace epochfs
