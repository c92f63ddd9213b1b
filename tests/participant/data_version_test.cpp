#include "model/data_version.h"

#include <gtest/gtest.h>

#include "participant/change_recorder.h"

namespace epochfs::server {
namespace {

constexpr SessionId kWriter = 1;
constexpr DataVersion kFirstVersion{kWriter, 1};
constexpr DataVersion kSecondVersion{kWriter, 2};

// The parameter is the data version that the second mutation claims.
class ClaimedDataVersion : public testing::TestWithParam<DataVersion> {
 protected:
  ClaimedDataVersion() {
    shard.set_format_version(kDataVersionFormatVersion);
    writer.write_data(file_id, 0, "content");
    writer.commit_changes();
  }

  // Returns the stored status.
  proto::Status commit_with_claim() {
    proto::ChangeSet part = writer.take_part();
    proto::Version& claim = *part.mutable_objects(0)->mutable_status()->mutable_data_version();
    claim.set_session_id(GetParam().session_id);
    claim.set_sequence(GetParam().sequence);
    EXPECT_EQ(shard.commit_part(kWriter, part), "");
    return shard.acquire_range(kWriter, make_object_range(file_id), kShared).objects(0).status();
  }

  FakeShard shard;
  ChangeRecorder writer{shard, kWriter};
  InodeId file_id = writer.create_object(kRootInodeId, "file");
};

TEST_P(ClaimedDataVersion, IsReplacedAfterAWrite) {
  writer.write_data(file_id, 0, "C");
  EXPECT_EQ(get_data_version(commit_with_claim()), kSecondVersion);
}

TEST_P(ClaimedDataVersion, IsReplacedAfterATruncation) {
  writer.truncate_file(file_id, 3);
  EXPECT_EQ(get_data_version(commit_with_claim()), kSecondVersion);
}

TEST_P(ClaimedDataVersion, IsIgnoredAfterAModeChange) {
  writer.change_access(file_id).set_mode(0600);
  EXPECT_EQ(get_data_version(commit_with_claim()), kFirstVersion);
}

TEST_P(ClaimedDataVersion, IsNotStoredInFormatVersion1) {
  shard.set_format_version(1);
  writer.change_access(file_id).set_mode(0600);
  EXPECT_FALSE(commit_with_claim().has_data_version());
}

// A mount of release 0.1.0 sends the first value, because it preserves unknown fields.
INSTANTIATE_TEST_SUITE_P(StaleForeignAndFuture, ClaimedDataVersion,
                         testing::Values(kFirstVersion, DataVersion{9, 2},
                                         DataVersion{kWriter, 3}));

}  // namespace
}  // namespace epochfs::server
