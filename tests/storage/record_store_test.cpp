#include <deque>

#include "storage/paged_record_store.h"
#include "storage/value_compression.h"
#include "storage_fixture.h"
#include "support/memory_key_value_store.h"

namespace epochfs::storage {
namespace {

// Counts the reads that reach a store.
class CountingReader final : public KeyValueReader {
 public:
  explicit CountingReader(const KeyValueReader& store) : store_(store) {}

  [[nodiscard]] std::optional<std::string> get_value(std::string_view key) const override {
    ++read_count;
    return store_.get_value(key);
  }
  void scan_range(std::string_view begin, std::string_view end,
                  const KeyValueVisitor& visitor) const override {
    ++read_count;
    store_.scan_range(begin, end, visitor);
  }

  mutable uint64_t read_count = 0;

 private:
  const KeyValueReader& store_;
};

std::string make_key(char prefix, uint64_t index) { return fmt::format("{}{:08}", prefix, index); }

class RecordStoreTest : public testing::Test {
 protected:
  proto::WriteBatch commit_changes() {
    proto::WriteBatch batch = records->take_write_batch();
    store.apply_batch(batch);
    records->mark_batch_applied();
    return batch;
  }

  void put_small_records(uint64_t record_count) {
    for (uint64_t index = 0; index < record_count; ++index) {
      records->put_record(make_key('o', index), std::string(100, 'v'));
    }
  }

  MemoryStoreDisk disk;
  MemoryKeyValueStore store{disk};
  CountingReader reader{store};
  std::unique_ptr<RecordStore> records = make_record_store(reader, 64 * kKiB);
};

TEST_F(RecordStoreTest, AdjacentRecordsShareWrites) {
  put_small_records(1000);
  put_small_records(1000);

  EXPECT_LT(commit_changes().writes_size(), 150);
  EXPECT_EQ(commit_changes().writes_size(), 0);
}

TEST_F(RecordStoreTest, AscendingKeysFillTheirPages) {
  put_small_records(1800);  // 18 of them fit into a page.

  EXPECT_EQ(commit_changes().writes_size(), 100);
}

TEST_F(RecordStoreTest, BatchesCarryCompressedValues) {
  put_small_records(1000);
  records->put_record("b", std::string(64 * kKiB, 'x'));

  EXPECT_LT(commit_changes().ByteSizeLong(), 16 * kKiB);
  records = make_record_store(store, 64 * kKiB);
  EXPECT_EQ(records->get_value(make_key('o', 999)), std::string(100, 'v'));
  EXPECT_EQ(records->get_value("b"), std::string(64 * kKiB, 'x'));
}

TEST_F(RecordStoreTest, ChangeDoesNotRewriteALargeNeighborOrAnotherPrefix) {
  records->put_record("b1", std::string(64 * kKiB, 'x'));
  records->put_record("a", std::string(1000, 'x'));
  records->put_record("c", std::string(1000, 'x'));
  commit_changes();
  records->put_record("b2", "small");

  EXPECT_LT(records->get_pending_bytes(), 100);
}

TEST_F(RecordStoreTest, ErasingEveryRecordEmptiesTheStore) {
  put_small_records(1000);
  records->put_record("b1", std::string(64 * kKiB, 'x'));
  records->put_record("b2", std::string(64 * kKiB, 'x'));
  commit_changes();
  records->put_record("b2", "small");
  for (const auto& [key, value] : read_range(*records)) {
    records->erase_record(key);
  }
  commit_changes();

  EXPECT_EQ(read_range(store), RecordMap());
}

TEST_F(RecordStoreTest, MissesInACachedRangeDoNotReadTheStore) {
  records->put_record(make_key('b', 0), std::string(64 * kKiB, 'x'));
  commit_changes();
  reader.read_count = 0;
  for (uint64_t index = 1; index < 100; ++index) {
    EXPECT_EQ(records->get_value(make_key('b', index)), std::nullopt);
  }

  EXPECT_EQ(reader.read_count, 0);
}

TEST_F(RecordStoreTest, CacheEvictsAppliedPagesAndScansReadAhead) {
  put_small_records(10'000);
  commit_changes();
  reader.read_count = 0;

  EXPECT_EQ(read_range(*records, "o", "p").size(), 10'000);
  EXPECT_GT(reader.read_count, 10);
  EXPECT_LT(reader.read_count, 40);
}

TEST_F(RecordStoreTest, UnknownPageVersionIsRefused) {
  records->put_record("key", "value");
  proto::WriteBatch batch = records->take_write_batch();
  batch.mutable_writes(0)->mutable_value()->front() = 9;
  store.apply_batch(batch);

  EXPECT_DEATH((void)make_record_store(store, 0)->get_value("key"), "version=9");
}

// Runs random operations on a record store with tiny pages and on a std::map.
class ModelComparison {
 public:
  explicit ModelComparison(uint64_t seed) : random_(seed) { replace_leader(); }

  void run_step() {
    if (random_.draw_chance(1)) {
      erase_percent_ = random_.draw_below(100);
    }
    change_record(draw_key());
    const std::string key = draw_key();
    ASSERT_EQ(records_->get_value(key), get_expected_value(key));
    if (random_.draw_chance(10)) {
      compare_scan();
    }
    if (random_.draw_chance(15)) {
      take_batch();
    }
    if (random_.draw_chance(15) && applied_count_ < batches_.size()) {
      const auto& [batch, content] = batches_[applied_count_++];
      store_.apply_batch(batch);
      applied_records_ = content;
    }
    if (random_.draw_chance(20) && applied_count_ > 0) {
      records_->mark_batch_applied();
      batches_.pop_front();
      --applied_count_;
    }
    if (random_.draw_below(300) == 0) {
      replace_leader();
      ASSERT_EQ(read_range(*records_), expected_);
    }
  }

 private:
  std::string draw_key() {
    static constexpr std::array kAlphabet = {'\0', 'a', 'b', '\xff'};
    std::string key;
    for (uint64_t count = random_.draw_between(1, 5); count > 0; --count) {
      key.append(key_byte_repeat_count_, random_.draw_element(kAlphabet));
    }
    return key;
  }

  [[nodiscard]] std::optional<std::string> get_expected_value(const std::string& key) const {
    const auto record = expected_.find(key);
    return record == expected_.end() ? std::nullopt : std::optional(record->second);
  }

  void change_record(const std::string& key) {
    if (random_.draw_chance(erase_percent_)) {
      const auto next = expected_.lower_bound(key);
      const std::string erased_key = next == expected_.end() ? key : next->first;
      records_->erase_record(erased_key);
      expected_.erase(erased_key);
    } else {
      expected_[key] = make_random_bytes(random_, random_.draw_below(30));
      records_->put_record(key, expected_[key]);
    }
  }

  void compare_scan() {
    const std::string begin = random_.draw_chance(10) ? "" : draw_key();
    const std::string end = random_.draw_chance(10) ? "" : draw_key();
    auto next = expected_.lower_bound(begin);
    bool is_stopped = false;
    records_->scan_range(begin, end, [&](std::string_view key, std::string_view value) {
      const std::string other_key = draw_key();
      EXPECT_EQ(records_->get_value(other_key), get_expected_value(other_key));
      const bool is_expected = !is_stopped && next != expected_.end() && next->first == key &&
                               next->second == value && (end.empty() || key < end);
      EXPECT_TRUE(is_expected);
      is_stopped = !is_expected || random_.draw_chance(3);
      std::advance(next, is_expected ? 1 : 0);
      return !is_stopped;
    });
    EXPECT_TRUE(is_stopped || next == expected_.end() || (!end.empty() && next->first >= end));
  }

  void take_batch() {
    const uint64_t pending_bytes = records_->get_pending_bytes();
    const proto::WriteBatch batch = records_->take_write_batch();
    proto::WriteBatch uncompressed = batch;
    for (proto::KeyValueWrite& write : *uncompressed.mutable_writes()) {
      EXPECT_NE(write.key().at(0), '\0');
      if (write.has_value()) {
        write.set_value(decompress_value(write.value()));
      }
    }
    EXPECT_GE(pending_bytes, uncompressed.ByteSizeLong());
    EXPECT_LE(pending_bytes, uncompressed.ByteSizeLong() + (16 * batch.writes_size()));
    batches_.emplace_back(batch, expected_);
  }

  // The unapplied batches are lost.
  void replace_leader() {
    const uint64_t cache_bytes = random_.draw_chance(30) ? 0 : random_.draw_below(16 * kKiB);
    records_ = make_paged_record_store(
        store_, cache_bytes,
        {.max_page_bytes = random_.draw_between(1, 200), .max_inline_value_bytes = 20});
    batches_.clear();
    applied_count_ = 0;
    expected_ = applied_records_;
  }

  SeededRandom random_;
  MemoryStoreDisk disk_;
  MemoryKeyValueStore store_{disk_};
  std::unique_ptr<RecordStore> records_;
  RecordMap expected_;
  RecordMap applied_records_;
  // Not yet reported as applied, each with the content that it produces.
  std::deque<std::pair<proto::WriteBatch, RecordMap>> batches_;
  size_t applied_count_ = 0;
  uint64_t erase_percent_ = 20;
  const uint64_t key_byte_repeat_count_ = random_.draw_between(1, 5);
};

TEST(RecordStoreModel, MatchesAnOrderedMapWhileTheStoreLags) {
  for (uint64_t seed = 0; seed < 100; ++seed) {
    ModelComparison comparison(seed);
    for (int step = 0; step < 2000; ++step) {
      comparison.run_step();
      ASSERT_FALSE(HasFailure()) << "seed=" << seed << " step=" << step;
    }
  }
}

}  // namespace
}  // namespace epochfs::storage
