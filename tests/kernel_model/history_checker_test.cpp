#include "kernel_model/history_checker.h"

#include <gmock/gmock.h>

namespace epochfs::kernel_model {
namespace {

using testing::StartsWith;
using Kind = Call::Kind;

constexpr InodeId kFileId = 7;

Register make_cell(uint64_t index) { return {Register::Kind::kContent, kFileId, index}; }
Register make_existence(uint64_t index) { return {Register::Kind::kExistence, kFileId, index}; }
Register make_entry(const std::string& name) { return {Register::Kind::kEntry, 1, 0, name}; }

class MountHistory : public testing::Test {
 protected:
  // The call follows all earlier ones.
  Call& add_call(uint32_t mount_index, Kind kind = Kind::kOther) {
    return history_.calls.emplace_back(Call{.kind = kind,
                                            .mount_index = mount_index,
                                            .start = history_.take_instant(),
                                            .end = history_.take_instant(),
                                            .inode_id = kFileId});
  }

  [[nodiscard]] std::string find_violation() const {
    const Result<void> result = check_history(history_);
    return result ? "" : result.error().message;
  }

  History history_;
};

TEST_F(MountHistory, RejectsAValueThatACompletedWriteHasReplaced) {
  add_call(0).writes = {{make_cell(0), 1}};
  add_call(1).reads = {{make_cell(0), 0}};
  EXPECT_THAT(find_violation(), StartsWith("stale read"));
  history_.calls[0].end = kNever;
  EXPECT_EQ(find_violation(), "");
}

TEST_F(MountHistory, RejectsAnOldValueAfterAnotherMountHasSeenAnIncompleteWrite) {
  add_call(0).writes = {{make_cell(0), 1}};
  history_.calls[0].end = kNever;
  add_call(1).reads = {{make_cell(0), 1}};
  add_call(2).reads = {{make_cell(0), 0}};
  EXPECT_THAT(find_violation(), StartsWith("stale read"));
}

TEST_F(MountHistory, PermitsTheLossOfAWriteOnlyIfItWasNotSaved) {
  add_call(0).writes = {{make_cell(0), 1}};
  add_call(0);
  add_call(0, Kind::kLoss);
  add_call(1).reads = {{make_cell(0), 0}};
  EXPECT_EQ(find_violation(), "");
  history_.calls[1].kind = Kind::kSave;
  EXPECT_THAT(find_violation(), StartsWith("stale read"));
}

TEST_F(MountHistory, RejectsALossThatIsNoSuffix) {
  add_call(0).writes = {{make_cell(0), 1}};
  add_call(0).writes = {{make_cell(1), 2}};
  add_call(0, Kind::kLoss);
  add_call(1).reads = {{make_cell(0), 0}, {make_cell(1), 2}};
  EXPECT_THAT(find_violation(), StartsWith("stale read"));
}

TEST_F(MountHistory, RejectsZerosDuringATruncationUnlessAnExtensionHasSkippedTheCell) {
  add_call(0).writes = {{make_cell(0), 1}, {make_existence(0), 1}};
  add_call(0).writes = {{make_cell(0), 0}, {make_existence(0), 0}};
  history_.calls[1].end = kNever;
  add_call(0);
  add_call(1).reads = {{make_cell(0), 0}, {make_existence(0), 1}};
  EXPECT_THAT(find_violation(), StartsWith("false hole"));
  history_.calls[2].writes = {{make_existence(0), 1}};
  EXPECT_EQ(find_violation(), "");
}

TEST_F(MountHistory, PermitsZerosInTheNewLastPageDuringATruncation) {
  add_call(0).writes = {{make_cell(1), 1}, {make_existence(1), 1}};
  add_call(0).writes = {{make_cell(1), 0}, {make_existence(1), 0}};
  history_.calls[1].end = kNever;
  add_call(1).reads = {{make_cell(1), 0}, {make_existence(1), 1}};
  EXPECT_EQ(find_violation(), "");
}

TEST_F(MountHistory, FollowsTheValueOfARename) {
  add_call(0).writes = {{make_entry("old"), 5}};
  add_call(0).writes = {{make_entry("old"), 6}};
  add_call(0).writes = {{.target = make_entry("new"), .source = make_entry("old")},
                        {make_entry("old"), 0}};
  add_call(1).reads = {{make_entry("new"), 6}};
  EXPECT_EQ(find_violation(), "");
  add_call(1).reads = {{make_entry("new"), 5}};
  EXPECT_THAT(find_violation(), StartsWith("stale read"));
}

TEST_F(MountHistory, RejectsAnAppendThatTheFinalFileLacks) {
  add_call(0, Kind::kAppend).writes = {{make_cell(0), 1}};
  add_call(1, Kind::kAppend).writes = {{make_cell(0), 2}};
  add_call(0, Kind::kFinalRead).reads = {{make_cell(0), 2}};
  EXPECT_THAT(find_violation(), StartsWith("lost append"));
}

TEST_F(MountHistory, RejectsAModificationTimeFromBeforeAChange) {
  add_call(1).modification_time_ns = 100;
  add_call(0).writes = {{make_cell(0), 1}};
  add_call(1).modification_time_ns = 100;
  EXPECT_THAT(find_violation(), StartsWith("stale time"));
}

TEST_F(MountHistory, RejectsOverlappingLockedSections) {
  add_call(0, Kind::kLockedSection);
  add_call(1, Kind::kLockedSection);
  EXPECT_EQ(find_violation(), "");
  history_.calls[0].end = kNever;
  EXPECT_THAT(find_violation(), StartsWith("lock"));
}

}  // namespace
}  // namespace epochfs::kernel_model
