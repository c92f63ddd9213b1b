#include "trust/trust_fixture.h"

namespace epochfs {
namespace {

TEST(CutAncestor, WaitingPathCheckBlocksNoOtherClient) {
  TrustCluster trust(/*seed=*/1, /*edge_count=*/3);
  trust.commit_directory(0, "/a", 0755);
  trust.commit_directory(1, "/a/b", 0755);
  const InodeId file_id = trust.commit_file(1, "/a/b/file", 0666, "old");
  TestClient& holder = *trust.administrators[0];
  ASSERT_OK(trust.administrators[1]->shut_down());
  trust.cluster.run_for(60s);
  ASSERT_OK(holder.rename_path("/a", "/moved"));
  ASSERT_OK(holder.save_mutations());
  trust.cluster.run_for(1s);  // The session attaches to its edges again.
  ASSERT_OK(holder.rename_path("/moved", "/a"));
  ASSERT_OK(holder.save_mutations());
  ASSERT_GT(holder.get_status().saved_sequence, holder.get_status().committed_sequence);
  trust.cluster.isolate_host(holder.get_address());
  for (uint32_t index = 0; index < 3; ++index) {
    trust.cluster.isolate_host(trust.cluster.get_edge(0, index).get_address());
  }
  const auto result = trust.add_user().start_attempt(
      [=](client::Operation& operation) { return operation.write_data(file_id, 0, "new", {}); });
  trust.cluster.run_for(40s);
  ASSERT_FALSE(result->has_value());

  EXPECT_EQ(read_by_id(*trust.administrators[2], file_id), "old");

  trust.cluster.heal_all_cuts();
  ASSERT_TRUE(trust.cluster.get_world().run_until([&] { return result->has_value(); }));
  EXPECT_EQ(read_by_id(*trust.administrators[2], file_id), "new");
}

}  // namespace
}  // namespace epochfs
