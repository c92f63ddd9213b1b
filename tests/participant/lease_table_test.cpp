#include "server/leases/lease_table.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <map>
#include <optional>
#include <utility>
#include <vector>

#include "server/record_key.h"
#include "support/memory_key_value_store.h"
#include "support/seeded_random.h"

namespace epochfs::server {
namespace {

constexpr LeaseMode kNone = proto::LEASE_MODE_NONE;
constexpr LeaseMode kShared = proto::LEASE_MODE_SHARED;
constexpr LeaseMode kExclusive = proto::LEASE_MODE_EXCLUSIVE;

using Runs = std::vector<std::pair<KeyRange, LeaseMode>>;

// Counts the bytes that a leader reads from its store.
class CountingReader final : public storage::KeyValueReader {
 public:
  explicit CountingReader(const storage::KeyValueReader& store) : store_(store) {}

  [[nodiscard]] std::optional<std::string> get_value(std::string_view key) const override {
    std::optional<std::string> value = store_.get_value(key);
    read_bytes += value.value_or("").size();
    return value;
  }
  void scan_range(std::string_view begin, std::string_view end,
                  const storage::KeyValueVisitor& visitor) const override {
    store_.scan_range(begin, end, [&](std::string_view key, std::string_view value) {
      read_bytes += value.size();
      return visitor(key, value);
    });
  }

  mutable uint64_t read_bytes = 0;

 private:
  const storage::KeyValueReader& store_;
};

class LeaseTableTest : public testing::Test {
 protected:
  // Replaces the table and all caches. Returns the size of the writes since the previous call.
  uint64_t start_next_term() {
    table_.reset();
    uint64_t written_bytes = 0;
    if (records_) {
      written_bytes = records_->get_pending_bytes();
      store_.apply_batch(records_->take_write_batch());
    }
    reader_.read_bytes = 0;
    records_ = storage::make_record_store(reader_, 64 * kMiB);
    table_.emplace(*records_, options_);
    return written_bytes;
  }

  void raise_lease(SessionId session_id, const KeyRange& range, LeaseMode mode) {
    table_->raise_leases(session_id, std::array{LeaseRange{range, mode}});
  }

  // Grants every second object of `object_count`.
  void raise_scattered_leases(SessionId session_id, InodeId first_id, uint64_t object_count) {
    std::vector<LeaseRange> leases;
    for (InodeId inode_id = first_id; inode_id < first_id + object_count; inode_id += 2) {
      leases.push_back({make_object_range(inode_id), kShared});
    }
    table_->raise_leases(session_id, leases);
  }

  [[nodiscard]] Runs list_runs(SessionId session_id) const {
    return list_runs(*table_, session_id);
  }

  [[nodiscard]] static Runs list_runs(const LeaseTable& table, SessionId session_id) {
    Runs runs;
    table.visit_leases(session_id, kAllKeys,
                       [&](const KeyRange& run, LeaseMode mode) { runs.emplace_back(run, mode); });
    return runs;
  }

  [[nodiscard]] size_t count_records(RecordPrefix prefix) const {
    size_t record_count = 0;
    records_->scan_range(encode_record_key(prefix), encode_record_prefix_end(prefix),
                         [&](std::string_view, std::string_view) { return ++record_count != 0; });
    return record_count;
  }

  LeaseTableOptions options_;
  MemoryStoreDisk disk_;
  MemoryKeyValueStore store_{disk_};
  CountingReader reader_{store_};
  std::unique_ptr<storage::RecordStore> records_;
  std::optional<LeaseTable> table_;
};

// Compares the table with one RangeMap per session.
class RandomLeaseTableTest : public LeaseTableTest, public testing::WithParamInterface<uint64_t> {
 protected:
  Key draw_key() {
    constexpr std::array<uint64_t, 5> kPositions = {0, 1, 2, 16, UINT64_MAX};
    // The ids span several extents.
    return {random_.draw_between(1, 40) * 1500, random_.draw_element(kPositions)};
  }

  [[nodiscard]] bool has_expected_conflict(SessionId session_id, const KeyRange& range,
                                           LeaseMode mode) const {
    bool is_conflicting = false;
    for (const auto& [holder_id, leases] : expected_) {
      leases.visit_runs(range, [&, holder_id = holder_id](const KeyRange&, LeaseMode held_mode) {
        is_conflicting |= holder_id != session_id && are_conflicting(held_mode, mode);
      });
    }
    return is_conflicting;
  }

  void apply_random_update() {
    const SessionId session_id = first_session_id_ + random_.draw_below(4);
    KeyRange range{draw_key(), draw_key()};
    if (random_.draw_chance(80)) {
      range.end.inode_id = range.begin.inode_id + random_.draw_below(2);
    }
    if (range.is_empty()) {
      return;
    }
    const auto mode = static_cast<LeaseMode>(random_.draw_below(proto::LeaseMode_ARRAYSIZE));
    const bool is_conflicting = has_expected_conflict(session_id, range, mode);
    ASSERT_EQ(table_->has_conflict(session_id, range, mode), is_conflicting);
    const bool is_raised = !is_conflicting && random_.draw_chance(70);
    if (is_raised) {
      raise_lease(session_id, range, mode);
    } else {
      for (std::optional<Key> key = Key{}; key;) {
        key = table_->lower_leases_in_step(session_id, std::array{LeaseRange{range, mode}}, *key);
      }
    }
    expected_[session_id].update_runs(range, [&](const KeyRange&, LeaseMode& held_mode) {
      held_mode = is_raised ? std::max(held_mode, mode) : std::min(held_mode, mode);
    });
  }

  void end_oldest_session() {
    expected_[first_session_id_] = {};
    table_->end_session(first_session_id_++);
  }

  [[nodiscard]] size_t count_expected_boundaries() const {
    size_t boundary_count = 0;
    for (const auto& [session_id, leases] : expected_) {
      boundary_count += leases.get_boundary_count();
    }
    return boundary_count;
  }

  void check_all_sessions() {
    const LeaseTable reloaded(*records_, options_);
    for (const auto& [session_id, leases] : expected_) {
      Runs expected_runs;
      leases.visit_runs(kAllKeys, [&](const KeyRange& run, LeaseMode mode) {
        expected_runs.emplace_back(run, mode);
      });
      ASSERT_EQ(list_runs(session_id), expected_runs) << "session_id=" << session_id;
      ASSERT_EQ(list_runs(reloaded, session_id), expected_runs) << "session_id=" << session_id;
    }
  }

  SeededRandom random_{GetParam()};
  SessionId first_session_id_ = 1;
  std::map<SessionId, RangeMap<LeaseMode>> expected_;
};

TEST_P(RandomLeaseTableTest, MatchesTheModelAcrossMigrationEvictionAndNewTerms) {
  constexpr int kFirstMigrationStep = 300;
  options_ = {.segment_run_count = 4U << (GetParam() % 3),
              .cache_bytes = (GetParam() % 2) * 8 * kKiB,
              .step_segment_count = 1};
  start_next_term();
  for (int step = 0; step < 1500; ++step) {
    apply_random_update();
    if (random_.draw_chance(1)) {
      end_oldest_session();
    }
    if (random_.draw_chance(10)) {
      table_->erase_ended_leases();
    }
    if (step < kFirstMigrationStep) {
      ASSERT_EQ(count_records(RecordPrefix::kLeaseSegment), 0);
      if (!table_->has_ended_leases()) {
        ASSERT_EQ(count_records(RecordPrefix::kLeaseBoundary), count_expected_boundaries());
      }
    } else if (random_.draw_chance(10)) {
      table_->migrate_leases();
    }
    if (random_.draw_chance(5)) {
      start_next_term();
    }
    ASSERT_NO_FATAL_FAILURE(check_all_sessions());
  }
  ASSERT_FALSE(table_->needs_migration());
  EXPECT_EQ(count_records(RecordPrefix::kLeaseBoundary), 0);

  for (int count = 0; count < 4; ++count) {
    end_oldest_session();
  }
  while (table_->has_ended_leases()) {
    table_->erase_ended_leases();
    start_next_term();
  }
  check_all_sessions();
  EXPECT_EQ(count_records(RecordPrefix::kLeaseExtent), 0);
  EXPECT_EQ(count_records(RecordPrefix::kEndedLeases), 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomLeaseTableTest, testing::Range<uint64_t>(0, 12));

TEST_F(LeaseTableTest, BoundaryRecordsAreThoseOfFormatVersion1) {
  start_next_term();
  raise_lease(7, {{5, 1}, {9, 0}}, kExclusive);
  EXPECT_EQ(count_records(RecordPrefix::kLeaseBoundary), 2);
  EXPECT_EQ(records_->get_value("l" + encode_record_fields({7, 5, 1})), encode_record_fields({4}));
  EXPECT_EQ(records_->get_value("l" + encode_record_fields({7, 9, 0})), encode_record_fields({0}));
}

TEST_F(LeaseTableTest, MigrationTakesBoundedSteps) {
  start_next_term();
  raise_scattered_leases(1, 100, 200'000);
  start_next_term();
  const Runs expected_runs = list_runs(1);
  int step_count = 0;
  for (; table_->needs_migration(); ++step_count) {
    table_->migrate_leases();
    EXPECT_LT(start_next_term(), kMiB);
  }
  EXPECT_GT(step_count, 10);
  EXPECT_EQ(list_runs(1), expected_runs);
}

class LargeLeaseTableTest : public LeaseTableTest {
 protected:
  static constexpr uint64_t kObjectCount = 400'000;

  void SetUp() override {
    start_next_term();
    table_->migrate_leases();
    raise_scattered_leases(1, 100, kObjectCount);
    start_next_term();
  }
};

TEST_F(LargeLeaseTableTest, NewLeaderReadsOnlyTheSegmentsThatItUses) {
  EXPECT_TRUE(table_->has_conflict(2, make_object_range(300'000), kExclusive));
  raise_lease(2, make_object_range(300'001), kExclusive);
  EXPECT_LT(reader_.read_bytes, 16 * kKiB);
  EXPECT_LT(start_next_term(), 16 * kKiB);
}

TEST_F(LargeLeaseTableTest, EndedSessionConflictsWithNothingAndIsErasedInBoundedSteps) {
  table_->end_session(1);
  EXPECT_FALSE(table_->has_conflict(2, make_object_range(300'000), kExclusive));
  EXPECT_LT(start_next_term(), 16 * kKiB);
  EXPECT_FALSE(table_->has_other_holder(2, {200'000, kAccessPosition}));
  while (table_->has_ended_leases()) {
    table_->erase_ended_leases();
    EXPECT_LT(reader_.read_bytes, 256 * kKiB);
    EXPECT_LT(start_next_term(), 256 * kKiB);
  }
  EXPECT_EQ(list_runs(1), (Runs{{kAllKeys, kNone}}));
  // One segment, and the record of its end.
  EXPECT_EQ(count_records(RecordPrefix::kLeaseSegment), 2);
}

TEST_F(LargeLeaseTableTest, ReleaseOfAllKeysSkipsTheSegmentsOfOtherSessions) {
  raise_lease(2, make_object_range(300'001), kExclusive);
  EXPECT_EQ(table_->lower_leases_in_step(2, std::array{LeaseRange{kAllKeys, kShared}}, {}),
            std::nullopt);
  EXPECT_EQ(table_->get_mode(2, {300'001, kStatusPosition}), kShared);
}

}  // namespace
}  // namespace epochfs::server
