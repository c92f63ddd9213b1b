#include "mount/status_report.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "mount/status_text.h"

namespace epochfs::mount {
namespace {

using testing::HasSubstr;

client::ClientStatus make_status_with_discard() {
  return {.session_id = 5,
          .discarded = client::DiscardedEpochs{
              .epoch_count = 2, .paths = {"a\n\xff"}, .omitted_path_count = 3}};
}

TEST(StatusReport, NamesUnsavedWorkAndBlockers) {
  proto::ClusterStatusReply cluster;
  proto::ShardStatus& shard = *cluster.add_shards();
  proto::SessionSummary& holder = *shard.add_sessions();
  holder.mutable_state()->set_session_id(8);
  holder.set_client_name("builder");
  for (const SessionId waiter_id : {5, 6}) {
    proto::Blocker& blocker = *shard.add_blockers();
    blocker.set_waiter_session_id(waiter_id);
    blocker.set_holder_session_id(8);
    blocker.set_inode_id(40 + waiter_id);
  }
  const nlohmann::json status = encode_status(
      {.session_id = 5, .accepted_sequence = 10, .saved_sequence = 7, .committed_sequence = 2},
      {.cluster = cluster,
       .unsaved_object_count = 1,
       .unsaved_paths = {"new\n"},
       .wait_counts = {{client::WaitReason::kLease, 2}},
       .blocked_paths = {{45, "a/b"}}},
      {}, true);
  const std::string text = format_status(status);
  EXPECT_THAT(text, HasSubstr("3 unsaved, 5 saved on the edges only, 2 committed"));
  EXPECT_THAT(text, HasSubstr(R"("new\n")"));
  EXPECT_THAT(text, HasSubstr("2 calls for a lease"));
  EXPECT_THAT(
      text,
      HasSubstr(R"(this mount waits for client "builder" (session 8, unknown) to release "a/b")"));
  EXPECT_THAT(text, HasSubstr("(session 6, unknown) waits for client \"builder\""));
  EXPECT_THAT(text, HasSubstr("to release inode 46"));
  EXPECT_THAT(text, HasSubstr("no leader answers"));
}

TEST(StatusReport, EscapesDiscardedPaths) {
  const nlohmann::json status =
      encode_status(make_status_with_discard(),
                    {.cluster = make_error(std::errc::timed_out, "no answer")}, {}, true);
  EXPECT_EQ(status["discarded"]["paths"], nlohmann::json::array({"a\\n\\377"}));
  EXPECT_THAT(format_status(status), HasSubstr("epochfs recover"));
}

TEST(StatusReport, HidesPathsFromOtherUsers) {
  const nlohmann::json status =
      encode_status(make_status_with_discard(), {.unsaved_paths = {"secret"}}, {}, false);
  EXPECT_EQ(status["unsaved"]["paths"].size(), 0);
  EXPECT_EQ(status["discarded"]["paths"].size(), 0);
  EXPECT_EQ(status["discarded"]["omitted_path_count"], 4);
}

}  // namespace
}  // namespace epochfs::mount
