// The servers keep the previous content of a file while its mutations are withheld.
#include <memory>
#include <optional>
#include <string>

#include "client/client_fixture.h"

namespace epochfs::client {
namespace {

constexpr Duration kTimeout = 10s;

// The previous content is uncommitted, and a save without edges has requested the commit of both.
class WithheldMutation : public testing::Test {
 protected:
  void SetUp() override {
    inode_id_ = writer_.create_file("/d/file", previous_content_).value();
    sequence_ = writer_.get_client().withhold_mutations(kTimeout);
    ASSERT_OK(writer_.write_file("/d/file", 0, "new"));
    writer_.get_client().run_operation(
        [this](Operation& operation) { is_saved_ = operation.save_mutations().has_value(); });
    cluster_.run_for(kTimeout / 2);
  }

  SimulatedCluster cluster_{{.edge_count = 0}};
  TestClient& writer_ = add_writer(cluster_, "/d");
  std::string previous_content_ = make_content(kBlockBytes);
  InodeId inode_id_ = 0;
  std::shared_ptr<const Sequence> sequence_;
  bool is_saved_ = false;
};

TEST_F(WithheldMutation, IsSentAfterItsRelease) {
  std::optional<std::string> block;
  ASSERT_TRUE(writer_.get_client().read_earlier_block(
      {inode_id_, 0}, *sequence_, [&](const std::string* data) { block = *data; }));
  cluster_.run_for(1s);
  EXPECT_EQ(block, previous_content_);
  EXPECT_FALSE(is_saved_);
  sequence_ = nullptr;
  cluster_.run_for(1s);
  EXPECT_TRUE(is_saved_);
}

TEST_F(WithheldMutation, IsSentAfterTheTimeout) {
  cluster_.run_for(kTimeout);
  EXPECT_TRUE(is_saved_);
  EXPECT_FALSE(writer_.get_client().read_earlier_block({inode_id_, 0}, *sequence_,
                                                       [](const std::string*) {}));
}

}  // namespace
}  // namespace epochfs::client
