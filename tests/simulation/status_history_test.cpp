#include "simulation/status_history.h"

#include <gtest/gtest.h>

namespace epochfs {
namespace {

struct StatusFields {
  Sequence sequence = 0;
  uint64_t entry_count = 0;
  int64_t access_time_ns = 0;
  int64_t modification_time_ns = 0;
};

class StatusHistoryTest : public testing::Test {
 protected:
  StatusHistoryTest() { history_.find_or_add_change({{1, 0}}).times.fill({{0, 0}}); }

  // `fields.entry_count` is added, and a time of 0 is kept.
  void add_change(const StatusFields& fields, size_t start_index, size_t visible_index) {
    StatusHistory::Change& change =
        history_.find_or_add_change({{1, fields.sequence}, start_index, visible_index});
    change.count_deltas[StatusHistory::kEntryCount] = static_cast<int64_t>(fields.entry_count);
    if (const int64_t time_ns = fields.access_time_ns; time_ns != 0) {
      change.times[StatusHistory::kAccessTime] = {time_ns, time_ns};
    }
    if (const int64_t time_ns = fields.modification_time_ns; time_ns != 0) {
      change.times[StatusHistory::kModificationTime] = {time_ns, time_ns};
    }
  }

  // Only a legal read is recorded.
  bool record_read(const StatusFields& fields, size_t start_index, size_t end_index) {
    proto::Status status;
    status.mutable_version()->set_session_id(1);
    status.mutable_version()->set_sequence(fields.sequence);
    status.set_entry_count(fields.entry_count);
    status.set_access_time_ns(fields.access_time_ns);
    status.set_modification_time_ns(fields.modification_time_ns);
    return StatusHistory(history_).check_read(status, start_index, end_index) &&
           history_.check_read(status, start_index, end_index);
  }

  StatusHistory history_;
};

TEST_F(StatusHistoryTest, AReadMayMissOnlyChangesThatHadNotReturned) {
  add_change({1, 1}, 10, 20);
  EXPECT_TRUE(record_read({0, 0}, 15, 30));
  EXPECT_FALSE(record_read({0, 0}, 21, 30));
  EXPECT_FALSE(record_read({2, 1}, 21, 30));
  EXPECT_TRUE(record_read({1, 1}, 15, 30));
}

TEST_F(StatusHistoryTest, AReadIncludesWhatAnEarlierReadSaw) {
  add_change({1, 1}, 10, SIZE_MAX);
  EXPECT_TRUE(record_read({1, 1}, 11, 15));
  EXPECT_TRUE(record_read({0, 0}, 14, 16));
  EXPECT_FALSE(record_read({0, 0}, 16, 17));
}

TEST_F(StatusHistoryTest, AReadIncludesNoPartOfAConcurrentChange) {
  add_change({1, 1, 5, 6}, 10, 10);
  add_change({2, 1, 7, 8}, 11, 11);
  EXPECT_FALSE(record_read({1, 2, 5, 6}, 9, 12));
  EXPECT_FALSE(record_read({1, 1, 5, 8}, 9, 12));
  EXPECT_FALSE(record_read({2, 2, 5, 8}, 9, 12));
  EXPECT_TRUE(record_read({1, 1, 5, 6}, 9, 12));
}

TEST_F(StatusHistoryTest, AllReadsAgreeOnTheOrderOfOverlappingChanges) {
  add_change({1, 0, 5}, 10, 20);
  add_change({2, 0, 7}, 15, 25);
  EXPECT_TRUE(record_read({1, 0, 5}, 30, 31));
  EXPECT_FALSE(record_read({2, 0, 7}, 32, 33));
}

TEST_F(StatusHistoryTest, AChangeKeepsTheTimesThatItDoesNotSet) {
  add_change({1, 0, 5, 0}, 10, 20);
  add_change({2, 0, 0, 6}, 15, 25);
  EXPECT_TRUE(record_read({1, 0, 5, 0}, 16, 26));
  EXPECT_FALSE(record_read({2, 0, 0, 6}, 30, 31));
  EXPECT_TRUE(record_read({2, 0, 5, 6}, 30, 31));
}

}  // namespace
}  // namespace epochfs
