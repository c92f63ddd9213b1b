// Tests each ordering rule directly. A writer performs a few steps and crashes at a random time.
// An observer looks at the state before and after the crash, and must find only legal states.
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <functional>
#include <set>
#include <string>
#include <vector>

#include "simulated_cluster/simulated_cluster.h"

namespace epochfs {
namespace {

using std::chrono::milliseconds;
using Step = std::function<bool(TestClient&)>;
using States = std::set<std::string>;

constexpr uint64_t kSeedCount = 60;

// Lists each of `paths` that exists, with its mode, owner and content, as of one instant.
Result<std::string> describe_state(client::Operation& operation,
                                   const std::vector<std::string>& paths) {
  std::string state;
  for (const std::string& path : paths) {
    const Result<InodeId> inode_id = resolve_path(operation, path);
    if (!inode_id && inode_id.error().code == std::errc::no_such_file_or_directory) {
      continue;
    }
    RETURN_IF_ERROR(inode_id);
    ASSIGN_OR_RETURN(const client::InodeView view, operation.get_attributes(*inode_id));
    state += fmt::format("{}{}:{:o}:{}", state.empty() ? "" : " ", path, view.access->mode(),
                         view.access->user_id());
    if (view.access->type() == proto::FILE_TYPE_REGULAR) {
      ASSIGN_OR_RETURN(const std::string content, operation.read_data(*inode_id, 0, kKiB));
      state += ":" + content;
    }
  }
  return state;
}

// Every seed starts with /d, which holds the file f with the content "old", and the empty /e. They
// are on different shards.
void create_initial_tree(SimulatedCluster& cluster) {
  TestClient& first = cluster.add_client({.client = {.home_shard_id = 0}});
  TestClient& second = cluster.add_client({.client = {.home_shard_id = 1}});
  ASSERT_TRUE(first.create_directory("/d"));
  ASSERT_TRUE(second.create_directory("/e"));
  ASSERT_TRUE(second.create_file("/d/f", "old"));
  ASSERT_TRUE(first.shut_down());
  ASSERT_TRUE(second.shut_down());
}

void observe_one_crash(uint64_t seed, const std::vector<Step>& steps,
                       const std::vector<std::string>& paths, States& states) {
  SimulatedCluster cluster({.seed = seed,
                            .edge_count = seed % 2 == 0 ? 3U : 0U,
                            .lease_duration = std::chrono::seconds(2)});
  SeededRandom& random = cluster.get_world().get_random();
  create_initial_tree(cluster);
  TestClient& writer = cluster.add_client({.client = {.home_shard_id = random.draw_below(2),
                                                      .fold_duration = milliseconds(40),
                                                      .epoch_duration = milliseconds(20)}});
  TestClient& observer = cluster.add_client();
  const auto observe_state = [&](client::Operation& operation) {
    return describe_state(operation, paths);
  };

  std::vector<std::shared_ptr<std::optional<Result<std::string>>>> observations;
  const uint64_t step_count = random.draw_between(1, steps.size());
  for (uint64_t index = 0; index < step_count; ++index) {
    ASSERT_TRUE(steps[index](writer));
    if (random.draw_chance(30)) {
      observations.push_back(observer.start_attempt(observe_state));
    }
    cluster.run_for(
        random.draw_duration(Duration(0), milliseconds(random.draw_chance(50) ? 1 : 150)));
  }
  writer.crash_client(CrashKind::kPowerLoss);
  observations.push_back(observer.start_attempt(observe_state));
  for (const auto& observation : observations) {
    ASSERT_TRUE(cluster.get_world().run_until([&] { return observation->has_value(); }));
    states.insert(observation->value().value());
  }
}

// Returns every state that the observer saw with any seed.
States observe_states(const std::vector<Step>& steps, const std::vector<std::string>& paths) {
  spdlog::set_level(spdlog::level::critical);
  States states;
  for (uint64_t seed = 0; seed < kSeedCount; ++seed) {
    observe_one_crash(seed, steps, paths, states);
  }
  return states;
}

Step make_change_step(const std::string& path, const client::AttributeChanges& changes) {
  return [=](TestClient& client) { return client.set_attributes(path, changes).has_value(); };
}

Step make_write_step(const std::string& path, const std::string& data) {
  return [=](TestClient& client) { return client.write_file(path, 0, data).has_value(); };
}

Step make_rename_step(const std::string& source_path, const std::string& target_path) {
  return
      [=](TestClient& client) { return client.rename_path(source_path, target_path).has_value(); };
}

TEST(OrderingRule, CreationPrecedesUse) {
  const std::vector<Step> steps = {
      [](TestClient& client) { return client.create_directory("/e/new").has_value(); },
      make_rename_step("/d/f", "/e/new/f")};

  EXPECT_EQ(
      observe_states(steps, {"/d/f", "/e/new", "/e/new/f"}),
      (States{"/d/f:644:0:old", "/d/f:644:0:old /e/new:755:0", "/e/new:755:0 /e/new/f:644:0:old"}));
}

TEST(OrderingRule, RemovalOfEntriesPrecedesRemovalOfTheDirectory) {
  const std::vector<Step> steps = {make_rename_step("/d/f", "/e/f"), [](TestClient& client) {
                                     return client.remove_directory("/d").has_value();
                                   }};

  EXPECT_EQ(observe_states(steps, {"/d", "/d/f", "/e/f"}),
            (States{"/d:755:0 /d/f:644:0:old", "/d:755:0 /e/f:644:0:old", "/e/f:644:0:old"}));
}

TEST(OrderingRule, RenameAcrossShardsIsAtomic) {
  EXPECT_EQ(observe_states({make_rename_step("/d/f", "/e/f")}, {"/d/f", "/e/f"}),
            (States{"/d/f:644:0:old", "/e/f:644:0:old"}));
}

TEST(OrderingRule, TighteningAnAncestorPrecedesLaterWrites) {
  const std::vector<Step> steps = {make_change_step("/d", {.mode = 0700}),
                                   make_write_step("/d/f", "secret")};

  EXPECT_EQ(
      observe_states(steps, {"/d", "/d/f"}),
      (States{"/d:755:0 /d/f:644:0:old", "/d:700:0 /d/f:644:0:old", "/d:700:0 /d/f:644:0:secret"}));
}

TEST(OrderingRule, LooseningFollowsEarlierChanges) {
  const std::vector<Step> steps = {make_change_step("/d/f", {.size_bytes = 0}),
                                   make_change_step("/d", {.mode = 0777})};

  EXPECT_EQ(observe_states(steps, {"/d", "/d/f"}),
            (States{"/d:755:0 /d/f:644:0:old", "/d:755:0 /d/f:644:0:", "/d:777:0 /d/f:644:0:"}));
}

TEST(OrderingRule, ChownIsOrderedInBothDirections) {
  const std::vector<Step> steps = {make_change_step("/d/f", {.size_bytes = 0}),
                                   make_change_step("/d", {.user_id = 7}),
                                   make_write_step("/d/f", "new")};

  EXPECT_EQ(observe_states(steps, {"/d", "/d/f"}),
            (States{"/d:755:0 /d/f:644:0:old",
                    "/d:755:0 /d/f:644:0:", "/d:755:7 /d/f:644:0:", "/d:755:7 /d/f:644:0:new"}));
}

TEST(OrderingRule, LinkIsOrderedInBothDirections) {
  const std::vector<Step> steps = {
      make_change_step("/d/f", {.size_bytes = 0}),
      [](TestClient& client) { return client.link_file("/d/f", "/f").has_value(); },
      make_write_step("/d/f", "new")};

  EXPECT_EQ(observe_states(steps, {"/d/f", "/f"}),
            (States{"/d/f:644:0:old",
                    "/d/f:644:0:", "/d/f:644:0: /f:644:0:", "/d/f:644:0:new /f:644:0:new"}));
}

TEST(OrderingRule, MoveIsOrderedInBothDirections) {
  const std::vector<Step> steps = {make_change_step("/d/f", {.size_bytes = 0}),
                                   make_rename_step("/d", "/e/d"),
                                   make_write_step("/e/d/f", "new")};

  EXPECT_EQ(observe_states(steps, {"/d/f", "/e/d/f"}),
            (States{"/d/f:644:0:old", "/d/f:644:0:", "/e/d/f:644:0:", "/e/d/f:644:0:new"}));
}

TEST(OrderingRule, DataBecomesVisibleWithItsEpoch) {
  // The second write is too long to be stored inline.
  const std::string long_data(2 * kKiB, 'x');
  const std::vector<Step> steps = {make_write_step("/d/f", "new"),
                                   make_change_step("/d", {.mode = 0711}),
                                   make_write_step("/d/f", long_data)};

  EXPECT_EQ(observe_states(steps, {"/d", "/d/f"}),
            (States{"/d:755:0 /d/f:644:0:old", "/d:755:0 /d/f:644:0:new", "/d:711:0 /d/f:644:0:new",
                    "/d:711:0 /d/f:644:0:" + long_data.substr(0, kKiB)}));
}

}  // namespace
}  // namespace epochfs
