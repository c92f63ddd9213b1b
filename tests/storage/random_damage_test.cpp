// Damages a real RocksDB store at random, repairs it as a replica does, and compares it with a
// model. A seed determines the steps. RocksDB's background threads still vary between runs.

#include <fcntl.h>

#include <cstdlib>
#include <random>
#include <stdexcept>

#include "read_faults.h"
#include "storage/damage_registry.h"
#include "storage/file.h"
#include "storage/rocksdb_store.h"
#include "storage_fixture.h"

namespace epochfs::storage {
namespace {

constexpr uint64_t kKeyCount = 300;
constexpr int kStepCount = 60;

struct ProcessRestart : std::exception {};

class RandomDamage : public StorageFixture, public testing::WithParamInterface<int> {
 protected:
  ~RandomDamage() override { clear_read_faults(); }

  uint64_t draw_number(uint64_t limit) { return random() % limit; }
  std::string draw_key() { return fmt::format("key-{:03}", draw_number(kKeyCount)); }

  // Few distinct values make an older version of a key equal its latest one.
  void write_batch(uint64_t write_count) {
    std::vector<std::pair<std::string, std::optional<std::string>>> writes;
    for (uint64_t index = 0; index < write_count; ++index) {
      const uint64_t size_bytes = draw_number(20) == 0 ? 9000 : 900;
      writes.emplace_back(draw_key(), std::string(size_bytes, "abc"[draw_number(3)]));
      if (draw_number(4) == 0) {
        writes.back().second.reset();
      }
    }
    writes.emplace_back(kPositionKey, std::to_string(log.size() + 1));
    for (const auto& [key, value] : writes) {
      if (value) {
        model[key] = *value;
      } else {
        model.erase(key);
      }
    }
    store->apply_batch(log.emplace_back(make_batch(writes)));
  }

  void flush_store() {
    store->flush_batches();
    flushed_count = log.size();
  }

  void copy_model() {
    store->apply_batch(make_batch({model.begin(), model.end()}));
    flush_store();
  }

  // The log before the last flush is gone, and a store that does not open is replaced.
  void reopen_store() {
    snapshot.reset();
    store.reset();
    const RocksDbStoreOptions options{.memory_bytes = 16 * kMiB,
                                      .on_damage = [] { throw ProcessRestart(); },
                                      .compaction_bytes = 300 * kKiB};
    auto result = open_rocksdb_store(directory, options);
    if (!result && result.error().code == std::errc::io_error) {
      clear_read_faults();
      result = open_rocksdb_store(directory, options);
    }
    if (!result) {
      std::filesystem::remove_all(directory.parent_path());
      get_or_abort(create_rocksdb_store(directory));
      store = get_or_abort(open_rocksdb_store(directory, options));
      copy_model();
      return;
    }
    store = std::move(*result);
    const auto position = store->read_value(kPositionKey);
    ASSERT_TRUE(position);
    const size_t applied_count = std::stoul(position->value_or("0"));
    ASSERT_GE(applied_count, flushed_count);
    for (size_t index = applied_count; index < log.size(); ++index) {
      store->apply_batch(log[index]);
    }
  }

  // Loses the unflushed writes, including those of an unfinished repair.
  void crash_store() {
    if (!store->get_damage().has_damaged_file() || store->get_damage().needs_replacement()) {
      reopen_store();
      return;
    }
    // No compaction runs, so a copy of the files is consistent.
    const std::filesystem::path copy = root_directory / "copy";
    std::filesystem::copy(directory.parent_path(), copy, std::filesystem::copy_options::recursive);
    snapshot.reset();
    store.reset();
    std::filesystem::remove_all(directory.parent_path());
    std::filesystem::rename(copy, directory.parent_path());
    reopen_store();
  }

  void damage_file() {
    const uint64_t kind = draw_number(20);
    const auto paths = list_files(directory, kind < 17 ? ".sst" : (kind < 19 ? ".blob" : "MANIF"));
    if (paths.empty()) {
      return;
    }
    const std::filesystem::path& path = paths[draw_number(paths.size())];
    const Result<File> file = File::open_path(path, O_RDWR);  // A compaction may have deleted it.
    const uint64_t size_bytes = file.and_then(&File::get_size).value_or(0);
    for (uint64_t count = 1 + draw_number(4); size_bytes != 0 && count > 0; --count) {
      // The metadata is at the end.
      const uint64_t offset =
          size_bytes - 1 - draw_number(std::min(size_bytes, draw_number(12) == 0 ? 1500 : kGiB));
      // A third of the seeds has only lasting damage, and a third has only changing bytes.
      if (GetParam() % 3 == 1 && path.has_extension()) {
        add_read_fault(path, offset, ReadFault::kChangingByte);
      } else if (GetParam() % 3 == 2 && draw_number(3) != 0 && path.has_extension()) {
        add_read_fault(path, offset, static_cast<ReadFault>(draw_number(4)));
      } else if (auto bytes = file->read_range(offset, 1); bytes && !bytes->empty()) {
        bytes->front() = static_cast<char>(bytes->front() ^ (1 << draw_number(8)));
        get_or_abort(file->write_range(offset, *bytes));
      }
    }
  }

  // Only the intervals that `reader` reports may be missing.
  static void compare_records(const KeyValueReader& reader, const RecordMap& expected) {
    RecordMap records;
    const auto add_record = [&](std::string_view key, std::string_view value) {
      return records.emplace(key, value).second;
    };
    for (auto interval = reader.scan_until_damage({}, kKeyLimit, add_record); interval;
         interval = reader.scan_until_damage(interval->end, kKeyLimit, add_record)) {
      records.insert(expected.lower_bound(interval->begin), expected.lower_bound(interval->end));
    }
    EXPECT_TRUE(records == expected) << records.size() << " records, expected " << expected.size();
  }

  void read_keys() {
    for (uint64_t count = 1 + draw_number(10); count > 0; --count) {
      const std::string key = draw_key();
      const auto value = store->read_value(key);
      EXPECT_TRUE(!value ||
                  *value == (model.contains(key) ? std::optional(model[key]) : std::nullopt))
          << key;
    }
  }

  void repair_intervals(bool is_partial) {
    for (KeyInterval interval : store->get_damage().get_intervals()->list_intervals()) {
      if (const std::string key = draw_key(); is_partial && key > interval.begin) {
        interval.end = std::min(interval.end, key);
      }
      if (!store->get_damage().needs_replacement() || interval.is_single_key()) {
        store->repair_interval(interval, make_batch({model.lower_bound(interval.begin),
                                                     model.lower_bound(interval.end)}));
      }
    }
  }

  void replace_store_if_needed() {
    if (store->get_damage().needs_replacement()) {
      snapshot.reset();
      store->erase_all();
      copy_model();
    }
  }

  void scrub_store() {
    store->verify_files(UINT64_MAX, UINT64_MAX);
    compare_records(*store, model);
  }

  void collect_garbage() {
    for (uint64_t count = draw_number(2) == 0 ? 1 : 5; count > 0; --count) {
      store->collect_garbage({.temporary_bytes = kGiB, .is_space_scarce = draw_number(3) == 0});
    }
  }

  void run_with_restarts(const std::function<void()>& step) {
    for (int restart_count = 0; restart_count < 10; ++restart_count) {
      try {
        restart_count == 0 ? step() : reopen_store();
        return;
      } catch (const ProcessRestart&) {
        continue;
      }
    }
    FAIL() << "the store restarts its process without end";
  }

  std::mt19937_64 random{static_cast<uint64_t>(GetParam())};
  std::filesystem::path directory = root_directory / "current" / "store";
  RecordMap model;
  std::vector<proto::WriteBatch> log;
  size_t flushed_count = 0;
  std::unique_ptr<DiskStore> store;
  std::shared_ptr<const KeyValueReader> snapshot;
  RecordMap snapshot_model;
};

int get_seed_count() {
  const char* count = std::getenv("RANDOM_DAMAGE_SEED_COUNT");
  return count == nullptr ? 30 : std::stoi(count);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomDamage, testing::Range(0, get_seed_count()));

TEST_P(RandomDamage, RepairedStoreEqualsTheModel) {
  reopen_store();
  for (int count = 0; count < 3; ++count) {
    write_batch(kKeyCount);
    flush_store();
  }
  const auto renew_snapshot = [&] {
    if (snapshot != nullptr) {
      compare_records(*snapshot, snapshot_model);
    }
    snapshot = draw_number(2) == 0 ? store->create_snapshot() : nullptr;
    snapshot_model = model;
  };
  const auto repair_partly_cached_table = [&] {
    reopen_store();
    read_keys();
    damage_file();
    compare_records(*store, model);
    repair_intervals(false);
    reopen_store();
    compare_records(*store, model);
  };
  const std::vector<std::function<void()>> steps = {
      [&] { write_batch(1 + draw_number(100)); },
      [&] { flush_store(); },
      [&] { read_keys(); },
      [&] { read_keys(); },
      [&] { damage_file(); },
      [&] { damage_file(); },
      [&] { compare_records(*store, model); },
      [&] { scrub_store(); },
      [&] { repair_intervals(draw_number(3) == 0); },
      [&] { repair_intervals(false); },
      [&] { draw_number(3) == 0 ? clear_read_faults() : replace_store_if_needed(); },
      [&] { collect_garbage(); },
      [&] { crash_store(); },
      repair_partly_cached_table,
      renew_snapshot};
  for (int index = 0; index < kStepCount && !HasFailure(); ++index) {
    const uint64_t step_index = draw_number(steps.size());
    SCOPED_TRACE(fmt::format("index={} step_index={}", index, step_index));
    run_with_restarts(steps[step_index]);
  }

  clear_read_faults();
  for (int round = 0; round == 0 || store->get_damage().has_damage(); ++round) {
    ASSERT_LT(round, 20) << "the damage does not end";
    run_with_restarts([&] { reopen_store(); });
    run_with_restarts([&] {
      scrub_store();
      store->get_damage().set_needs_scrub(false);
      repair_intervals(false);
      replace_store_if_needed();
    });
  }
  run_with_restarts([&] { reopen_store(); });
  scrub_store();
  EXPECT_FALSE(store->get_damage().has_damage());
}

}  // namespace
}  // namespace epochfs::storage
