// The same metadata is damaged on all replicas of a shard.

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "simulated_cluster/simulated_cluster.h"

namespace epochfs {
namespace {

using namespace std::chrono_literals;

// Damages each record that contains `text`.
void damage_records(MemoryKeyValueStore& store, std::string_view text) {
  for (const auto& [key, value] : store.get_records()) {
    if (key.find(text) != std::string::npos || value->find(text) != std::string::npos) {
      store.add_latent_damage({storage::make_single_key_interval(key)});
    }
  }
  ASSERT_TRUE(store.has_damage());
}

TEST(CommonDamage, LeavesTheOtherDirectoriesOfTheShardUsable) {
  SimulatedCluster cluster({.shard_count = 1, .replica_count = 3});
  TestClient& writer = cluster.add_client();
  const InodeId damaged_id = writer.create_directory("/a").value();
  const InodeId intact_id = writer.create_directory("/b").value();
  ASSERT_TRUE(writer.create_file("/a/damaged-name"));
  for (int index = 0; index < 3000; ++index) {  // That entry then shares no page with "/b".
    ASSERT_TRUE(writer.create_file("/a/" + std::to_string(index)));
  }
  ASSERT_TRUE(writer.flush_mutations());
  TestClient& reader = cluster.add_client();
  TestClient& other_reader = cluster.add_client();
  cluster.run_for(2s);  // The followers apply the batch.
  for (const ServerId server_id : {0, 1, 2}) {
    damage_records(*cluster.get_server(server_id).find_service(kRootShardId)->store,
                   "damaged-name");
  }
  cluster.crash_all_servers(CrashKind::kKill);  // Their caches have the records.
  cluster.restart_all_servers();
  const auto read_intact_directory = [&](client::Operation& operation) {
    return operation.get_attributes(intact_id);
  };
  ASSERT_TRUE(reader.run_attempt(read_intact_directory));

  reader.start_attempt([&](client::Operation& operation) {
    return operation.look_up_entry(damaged_id, "damaged-name");
  });
  cluster.run_for(10s);
  const auto outcome = other_reader.start_attempt(read_intact_directory);
  cluster.run_for(120s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(outcome->has_value()) << "bug 3542", "bug 3542");
}

}  // namespace
}  // namespace epochfs
