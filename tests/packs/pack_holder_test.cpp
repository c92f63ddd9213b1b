#include "server/packs/pack_holder.h"

#include <vector>

#include "packs/pack_fixture.h"

namespace epochfs {
namespace {

using namespace std::chrono_literals;

TEST(PackHolder, RunsConcurrentChangesOfAPackInTheirOrder) {
  constexpr uint64_t kPackId = 7;
  SimulatedCluster cluster;
  MemoryPackDisk disk;
  server::ShardNodeOptions options;
  options.pack_store = std::make_shared<MemoryPackStore>(disk);
  server::PackHolder holder(cluster.add_raw_client(), options);
  std::vector<bool> existence_results;  // After each change.
  const std::vector operations = {proto::PACK_OPERATION_WRITE, proto::PACK_OPERATION_DELETE,
                                  proto::PACK_OPERATION_PUNCH, proto::PACK_OPERATION_WRITE};
  for (const auto operation : operations) {
    const auto request = std::make_shared<proto::PackRequest>();
    request->set_operation(operation);
    request->set_pack_id(kPackId);
    proto::PackRange& range = *request->add_ranges();
    range.set_size_bytes(4);
    range.set_data("data");
    holder.handle_request(request, [&](const Result<proto::PackReply>& reply) {
      EXPECT_THAT(reply, Succeeds());
      existence_results.push_back(disk.packs.contains(kPackId));
    });
  }
  cluster.run_for(1s);
  EXPECT_THAT(existence_results, testing::ElementsAre(true, false, false, true));
}

}  // namespace
}  // namespace epochfs
