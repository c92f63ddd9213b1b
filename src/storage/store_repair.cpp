#include "storage/store_repair.h"

#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "base/probe.h"
#include "storage/damage_registry.h"

namespace epochfs::storage {
namespace {

bool has_exact_records(const RawReader& raw_reader, const KeyInterval& interval,
                       const proto::WriteBatch& records) {
  std::map<std::string_view, std::string_view> missing_records;
  for (const proto::KeyValueWrite& record : records.writes()) {
    missing_records[record.key()] = record.value();
  }
  bool is_equal = true;
  const auto compare_record = [&](std::string_view key, std::string_view value) {
    const auto record = missing_records.extract(key);
    is_equal = !record.empty() && record.mapped() == value;
    return is_equal;
  };
  return raw_reader.scan_range(interval.begin, interval.end, compare_record) && is_equal &&
         missing_records.empty();
}

}  // namespace

// One block of a table can span far more records than it holds, so only differences are written.
void rewrite_interval(KeyValueStore& store, RawReader& raw_reader, const KeyInterval& interval,
                      const proto::WriteBatch& records) {
  const uint64_t generation = store.get_damage().get_intervals()->get_generation();
  raw_reader.drop_cached_records();
  proto::WriteBatch changes;
  std::set<std::string_view> keys;
  for (const proto::KeyValueWrite& record : records.writes()) {
    keys.insert(record.key());
    if (const auto value = raw_reader.read_value(record.key());
        !value || *value != record.value()) {
      *changes.add_writes() = record;
    }
  }
  store.apply_batch(changes);

  changes.Clear();
  std::string next_key = interval.begin;
  const auto erase_if_surplus = [&](std::string_view key, std::string_view /*value*/) {
    if (!keys.contains(key)) {
      changes.add_writes()->set_key(std::string(key));
    }
    next_key.assign(key).push_back('\0');
    return true;
  };
  const Result<void> scan = raw_reader.scan_range(interval.begin, interval.end, erase_if_surplus);
  if (!scan) {
    const std::optional<std::string> key = raw_reader.record_damage(next_key, scan.error());
    if (key && interval.contains_key(*key)) {
      erase_if_surplus(*key, {});
    }
  }
  store.apply_batch(changes);
  // A damaged file stops the compactions, so each flush would add a table for all later steps to
  // read. If a crash loses these writes, the files still hold the values or show their damage
  // again.
  if (store.get_damage().has_wrong_values(interval) || !store.get_damage().has_damaged_file()) {
    store.flush_batches();
  }
  if (scan && has_exact_records(raw_reader, interval, records)) {
    store.get_damage().remove_interval(interval, generation);
  }
}

void clear_overwritten_damage(KeyValueStore& store, const proto::WriteBatch& batch) {
  const KeyIntervalSet& damaged_intervals = *store.get_damage().get_intervals();
  std::vector<std::string> keys;
  for (const proto::KeyValueWrite& write : batch.writes()) {
    const std::optional<KeyInterval> interval = damaged_intervals.find_overlap(write.key(), {});
    if (interval && interval->is_single_key() && interval->begin == write.key()) {
      keys.push_back(write.key());
    }
  }
  if (!keys.empty()) {
    PROBE("storage.damaged_value_overwritten");
    store.flush_batches();
    store.get_damage().remove_keys(keys);
  }
}

}  // namespace epochfs::storage
