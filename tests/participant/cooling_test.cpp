#include <gtest/gtest.h>

#include "participant/fake_shard.h"
#include "server/participant/marker_set.h"

namespace epochfs::server {
namespace {

TEST(Cooling, ARequestIsAnsweredIfTheHotPeriodEndsBetweenAnyTwoReadingsOfTheClock) {
  proto::AcquireRequest request =
      make_acquire(make_key_range(kRootInodeId, kStatusPosition), kExclusive);
  request.add_mergeable_inode_ids(kRootInodeId);
  request.mutable_prefetch()->mutable_speculation();  // Then only one pass evaluates the request.
  for (int call_count = 1; call_count <= 30; ++call_count) {
    FakeShard shard;
    MarkerSet(shard.get_records(), RecordPrefix::kHotObject).set_marker(kRootInodeId, true);
    shard.start_next_term();
    shard.calls_until_stall = call_count;
    const PendingReply reply = shard.send_acquire(1, request);
    shard.run_for(std::chrono::seconds(1));
    EXPECT_TRUE(reply->has_value()) << "call_count=" << call_count;
  }
}

}  // namespace
}  // namespace epochfs::server
