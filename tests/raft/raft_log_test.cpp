#include "raft/raft_log.h"

#include <gtest/gtest.h>

#include "raft/log_suffix.h"
#include "support/simulated_world.h"

namespace epochfs::raft {
namespace {

// A complete log with three entries, which precede its latest hard state.
class RaftLogTest : public testing::Test {
 protected:
  void SetUp() override {
    proto::RaftEntry entry;
    entry.set_term(1);
    for (uint64_t index = 1; index <= 3; ++index) {
      log.write_entry(index, entry);
    }
    proto::RaftHardState hard_state;
    hard_state.set_is_complete(true);
    log.set_hard_state(hard_state);
  }

  [[nodiscard]] bool is_suffix_complete() {
    MemoryLogDisk suffix_disk = copy_records_after_last_entry(process, disk);
    MemoryAppendLog suffix(process, suffix_disk);
    return is_log_complete(suffix);
  }

  SimulatedWorld world{1};
  SimulatedProcess& process = world.add_process({.address = "member:1"});
  MemoryLogDisk disk;
  MemoryAppendLog records{process, disk};
  RaftLog log{records, /*cache_limit_bytes=*/0};
};

TEST_F(RaftLogTest, SuffixWithOnlyHardStatesIsIncomplete) {
  EXPECT_TRUE(is_log_complete(records));
  EXPECT_FALSE(is_suffix_complete());
}

TEST_F(RaftLogTest, SuffixWithoutTheEntriesAfterItsBaseIsIncomplete) {
  log.set_base_position(log.get_position(2));
  EXPECT_TRUE(is_log_complete(records));
  EXPECT_FALSE(is_suffix_complete());
}

TEST_F(RaftLogTest, SuffixWhoseBaseIsTheLastEntryIsComplete) {
  log.set_base_position(log.get_position(3));
  EXPECT_TRUE(is_log_complete(records));
  EXPECT_TRUE(is_suffix_complete());
}

}  // namespace
}  // namespace epochfs::raft
