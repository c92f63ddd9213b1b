#include "support/memory_key_value_store.h"

#include <random>
#include <utility>

#include "support/allocation_counter.h"

namespace epochfs {
namespace {

std::optional<std::string> find_value(const MemoryRecords& records, std::string_view key,
                                      WorkMeter* meter) {
  const auto record = records.find(key);
  charge_work(
      meter, {.read_count = 1, .size_bytes = record == records.end() ? 0 : record->second->size()});
  return record == records.end() ? std::nullopt : std::optional(*record->second);
}

void scan_records(const MemoryRecords& records, std::string_view begin, std::string_view end,
                  const storage::KeyValueVisitor& visitor, WorkMeter* meter) {
  charge_work(meter, {.read_count = 1});
  for (auto record = records.lower_bound(begin);
       record != records.end() && (end.empty() || record->first < end); ++record) {
    charge_work(meter, {.scanned_count = 1, .size_bytes = record->second->size()});
    if (!visitor(record->first, *record->second)) {
      return;
    }
  }
}

class MemorySnapshot final : public storage::KeyValueReader {
 public:
  MemorySnapshot(MemoryRecords records, WorkMeter* meter)
      : records_(std::move(records)), meter_(meter) {}

  [[nodiscard]] std::optional<std::string> get_value(std::string_view key) const override {
    return find_value(records_, key, meter_);
  }
  void scan_range(std::string_view begin, std::string_view end,
                  const storage::KeyValueVisitor& visitor) const override {
    scan_records(records_, begin, end, visitor, meter_);
  }

 private:
  MemoryRecords records_;
  WorkMeter* meter_;
};

}  // namespace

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

MemoryKeyValueStore::MemoryKeyValueStore(MemoryStoreDisk& disk, WorkMeter* meter)
    : disk_(disk), meter_(meter) {
  disk_.flush_changes();
  records_ = disk_.flushed_records_;
}

std::optional<std::string> MemoryKeyValueStore::get_value(std::string_view key) const {
  return find_value(records_, key, meter_);
}

void MemoryKeyValueStore::scan_range(std::string_view begin, std::string_view end,
                                     const storage::KeyValueVisitor& visitor) const {
  scan_records(records_, begin, end, visitor, meter_);
}

void MemoryKeyValueStore::apply_batch(const proto::WriteBatch& batch) {
  MemoryStoreDisk::Change change;
  for (const proto::KeyValueWrite& write : batch.writes()) {
    charge_work(meter_, {.written_count = 1, .size_bytes = write.value().size()});
    change.writes[write.key()] =
        write.has_value() ? std::make_shared<const std::string>(write.value()) : nullptr;
  }
  record_change(std::move(change));
}

void MemoryKeyValueStore::flush_batches() {
  const UncountedAllocationScope uncounted;
  disk_.flush_changes();
}

std::shared_ptr<const storage::KeyValueReader> MemoryKeyValueStore::create_snapshot() {
  const UncountedAllocationScope uncounted;  // The real store copies nothing.
  return std::make_shared<MemorySnapshot>(records_, meter_);
}

void MemoryKeyValueStore::erase_all() { record_change({.erases_all = true}); }

void MemoryKeyValueStore::record_change(MemoryStoreDisk::Change change) {
  MemoryStoreDisk::apply_change(change, records_);
  disk_.unflushed_changes_.push_back(std::move(change));
}

}  // namespace epochfs
