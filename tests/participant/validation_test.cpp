#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <functional>
#include <string>
#include <vector>

#include "model/limits.h"
#include "participant/change_recorder.h"

namespace epochfs::server {
namespace {

using testing::HasSubstr;

constexpr SessionId kWriter = 1;

// Holds /directory/old.
class Validation : public testing::Test {
 protected:
  Validation() { writer.commit_changes(); }

  std::string get_rejection(const proto::ChangeSet& part) {
    return shard.validate_part(kWriter, part).rejection();
  }

  FakeShard shard;
  ChangeRecorder writer{shard, kWriter};
  InodeId directory_id = writer.create_directory(kRootInodeId, "directory");
  InodeId old_id = writer.create_object(directory_id, "old");
};

// A part that creates one file in an existing directory.
struct Creation {
  proto::ChangeSet& part;
  proto::ObjectChange& directory = *part.mutable_objects(0);
  proto::EntryChange& entry = *directory.mutable_entries(0);
  proto::ObjectChange& file = *part.mutable_objects(1);
  proto::Access& access = *file.mutable_access();
  proto::Status& status = *file.mutable_status();
  proto::DataWrite& write = *file.mutable_writes(0);
};

struct Defect {
  std::string expected_message;
  std::function<void(Creation&)> introduce;
};

std::vector<Defect> list_defects() {
  return {
      {"are not a range", [](Creation& c) { c.part.set_last_sequence(1); }},
      {"applied_sequence", [](Creation& c) { c.part.set_first_sequence(1); }},
      {"out of order", [](Creation& c) { c.part.mutable_objects()->SwapElements(0, 1); }},
      {"not on shard_id", [](Creation& c) { c.file.set_inode_id(make_id(1, 5)); }},
      {"only one charge", [](Creation& c) { c.part.mutable_charges(0)->set_shard_id(1); }},
      {"exceeds the charge", [](Creation& c) { c.part.clear_charges(); }},
      {"unused grant",
       [](Creation& c) { c.part.mutable_charges(0)->mutable_space()->set_inodes(UINT64_MAX); }},
      {"no exclusive lease", [](Creation& c) { c.file.set_inode_id(500000); }},
      {"must have access", [](Creation& c) { c.file.clear_access(); }},
      {"object that exists", [](Creation& c) { c.file.set_inode_id(c.file.inode_id() - 1); }},
      {"does not exist", [](Creation& c) { c.file.mutable_expected_version(); }},
      {"differs from version",
       [](Creation& c) { c.directory.mutable_expected_version()->set_session_id(9); }},
      {"not within sequences", [](Creation& c) { c.status.mutable_version()->set_sequence(3); }},
      {"not within sequences", [](Creation& c) { c.status.mutable_version()->set_session_id(9); }},
      {"is invalid", [](Creation& c) { c.access.set_mode(010000); }},
      {"is invalid", [](Creation& c) { c.access.set_type(static_cast<proto::FileType>(99)); }},
      {"only for clones", [](Creation& c) { c.status.set_origin_inode_id(5); }},
      {"only for clones", [](Creation& c) { c.file.mutable_content_source(); }},
      {"holes with", [](Creation& c) { c.status.add_holes(0); }},
      {"punched_blocks", [](Creation& c) { c.file.mutable_punched_blocks()->Resize(2, 7); }},
      {"reserved_bytes", [](Creation& c) { c.status.set_reserved_bytes(UINT64_MAX); }},
      {"regular file", [](Creation& c) { c.directory.mutable_status()->set_reserved_bytes(1); }},
      {"exceeds the charge", [](Creation& c) { c.status.set_reserved_bytes(kMaxReservedBytes); }},
      {"symlink_target", [](Creation& c) { c.access.set_symlink_target("x"); }},
      {"unknown fields", [](Creation& c) { c.access.MergeFromString("\x78\x01"); }},
      {"empty or out of order", [](Creation& c) { c.access.add_extended_attributes(); }},
      {"not ascending", [](Creation& c) { c.access.add_parent_ids(kRootInodeId); }},
      {"own parent", [](Creation& c) { c.access.add_parent_ids(c.file.inode_id()); }},
      {"immutable",
       [](Creation& c) {
         *c.directory.mutable_access() = c.access;
         c.directory.mutable_access()->set_parent_ids(0, kRootInodeId);
         c.directory.clear_entries();
       }},
      {"regular file", [](Creation& c) { c.access.set_type(proto::FILE_TYPE_FIFO); }},
      {"exceeds", [](Creation& c) { c.status.set_size_bytes(kMaxFileBytes + 1); }},
      {"outside offsets", [](Creation& c) { c.status.set_size_bytes(3); }},
      {"outside offsets", [](Creation& c) { *c.file.add_writes() = c.write; }},
      {"spans blocks", [](Creation& c) { c.write.set_offset(UINT64_MAX); }},
      {"is empty", [](Creation& c) { c.write.clear_data(); }},
      {"require a directory", [](Creation& c) { *c.file.add_entries() = c.entry; }},
      {"is_unreferenced", [](Creation& c) { c.file.set_is_unreferenced(true); }},
      {"not a valid entry name", [](Creation& c) { c.entry.set_name("a/b"); }},
      {"occurs twice", [](Creation& c) { *c.directory.add_entries() = c.entry; }},
      {"not expected_child_id", [](Creation& c) { c.entry.set_name("old"); }},
      {"entry_count", [](Creation& c) { c.directory.mutable_status()->set_entry_count(1); }},
      {"subdirectory_count",
       [](Creation& c) { c.entry.set_child_type(proto::FILE_TYPE_DIRECTORY); }},
      {"parent pointers", [](Creation& c) { c.entry.set_child_type(proto::FILE_TYPE_FIFO); }},
      {"parent pointers", [](Creation& c) { c.access.clear_parent_ids(); }},
  };
}

TEST_F(Validation, EachDefectIsRejectedWithItsReason) {
  writer.write_data(writer.create_object(directory_id, "new"), 0, "data");
  const proto::ChangeSet valid_part = writer.take_part();
  for (const Defect& defect : list_defects()) {
    proto::ChangeSet part = valid_part;
    Creation creation{part};
    defect.introduce(creation);
    EXPECT_THAT(get_rejection(part), HasSubstr(defect.expected_message));
  }
  EXPECT_EQ(get_rejection(valid_part), "");
}

TEST_F(Validation, EachChangedKeyNeedsAnExclusiveLease) {
  writer.create_object(directory_id, "new");
  writer.change_access(directory_id);
  const proto::ChangeSet part = writer.take_part();
  for (const uint64_t position : {kAccessPosition, kStatusPosition, get_entry_position("new")}) {
    shard.acquire_range(2, make_key_range(directory_id, position), kShared);
    EXPECT_THAT(get_rejection(part), HasSubstr("position=" + std::to_string(position)));
    shard.acquire_range(kWriter, make_key_range(directory_id, position), kExclusive);
    EXPECT_EQ(get_rejection(part), "");
  }
}

TEST_F(Validation, UnlinkedDirectoryMustBeEmpty) {
  writer.unlink_object(kRootInodeId, "directory", directory_id);
  EXPECT_THAT(get_rejection(writer.take_part()), HasSubstr("unlinked directory"));
}

TEST_F(Validation, DirectoryCannotHaveTwoParents) {
  writer.link_object(kRootInodeId, "alias", directory_id);
  EXPECT_THAT(get_rejection(writer.take_part()), HasSubstr("parent_count=2"));
}

TEST_F(Validation, RootCannotBeUnlinked) {
  writer.change_access(kRootInodeId).clear_parent_ids();
  EXPECT_THAT(get_rejection(writer.take_part()), HasSubstr("own parent"));
}

TEST_F(Validation, LinksToOtherShardsAreReportedAndLocalOnesCancel) {
  constexpr InodeId kRemoteId = make_id(2, 9);
  writer.unlink_object(directory_id, "old", old_id);
  writer.link_object(kRootInodeId, "moved", old_id);
  writer.change_access(old_id).add_parent_ids(kRemoteId);
  const proto::ValidateReply reply = shard.validate_part(kWriter, writer.take_part());
  ASSERT_EQ(reply.imbalances_size(), 1) << reply.rejection();
  EXPECT_EQ(reply.imbalances(0).parent_id(), kRemoteId);
  EXPECT_THAT(reply.imbalances(0).child_ids(), testing::ElementsAre(old_id));
  EXPECT_EQ(reply.imbalances(0).child_type(), proto::FILE_TYPE_REGULAR);
  EXPECT_EQ(reply.imbalances(0).count(), -1);
}

TEST_F(Validation, ChargeMustCoverExactlyTheNetGrowth) {
  writer.unlink_object(directory_id, "old", old_id);
  writer.link_object(directory_id, "longer", old_id);
  writer.write_data(old_id, 2000, "x");
  proto::ChangeSet part = writer.take_part();
  const Space growth = Space{3, 0} + get_block_cost(2001);
  *part.mutable_charges(0)->mutable_space() = encode_space(growth - Space{1, 0});
  EXPECT_THAT(get_rejection(part), HasSubstr("exceeds the charge"));
  *part.mutable_charges(0)->mutable_space() = encode_space(growth);
  const Space used_before = shard.ledger.used;
  EXPECT_EQ(shard.commit_part(kWriter, part), "");
  EXPECT_EQ(shard.ledger.used, used_before + growth);
}

TEST_F(Validation, DeletionNeedsNoGrant) {
  shard.ledger.unused_grant = {};
  writer.unlink_object(directory_id, "old", old_id);
  proto::ChangeSet part = writer.take_part();
  part.clear_charges();
  EXPECT_EQ(shard.commit_part(kWriter, part), "");
}

TEST_F(Validation, PartWithOnlyAChargeConsumesIt) {
  shard.ledger.consumed = {};
  const proto::ChangeSet part = writer.take_part();
  EXPECT_EQ(shard.commit_part(kWriter, part), "");
  EXPECT_EQ(shard.ledger.consumed, decode_space(part.charges(0).space()));
}

TEST_F(Validation, DuplicatePartIsIgnoredInLaterTermsAndAfterTheSessionEnds) {
  writer.write_data(old_id, 0, "first");
  const proto::ChangeSet part = writer.take_part();
  ASSERT_EQ(shard.commit_part(kWriter, part), "");
  writer.write_data(old_id, 0, "second");
  writer.commit_changes();
  shard.start_next_term();
  shard.apply_part(kWriter, part);
  shard.end_session(kWriter);
  shard.apply_part(kWriter, part);
  EXPECT_EQ(shard.acquire_range(2, make_object_range(old_id), kShared).objects(0).inline_data(),
            "second");
  EXPECT_EQ(shard.ledger.used, shard.measure_stored_space());
}

TEST(SessionProgress, OfEndedSessionsIsErasedOnceManyLaterOnesHaveEnded) {
  FakeShard shard;
  ChangeRecorder long_lived_writer(shard, 1);
  long_lived_writer.create_object(kRootInodeId, "file");
  long_lived_writer.commit_changes();
  for (SessionId session_id = 2; session_id < 10000; ++session_id) {
    shard.end_session(session_id);
  }
  EXPECT_EQ(shard.count_records(RecordPrefix::kParticipant), 1 + 4097);
}

}  // namespace
}  // namespace epochfs::server
