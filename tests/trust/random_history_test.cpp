// Restricted users and administrators run random calls concurrently, on three shards.

#include <algorithm>
#include <array>
#include <functional>
#include <map>
#include <string>
#include <vector>

#include "support/seeded_random.h"
#include "trust/trust_fixture.h"

namespace epochfs {
namespace {

using Call = std::function<Result<void>(client::Operation&)>;
using PendingCall = std::shared_ptr<std::optional<Result<void>>>;

constexpr std::array<uint32_t, 12> kModes = {0777, 0777,  0777,  0755, 0700,  0711,
                                             0733, 01777, 02777, 0666, 06777, 0622};

// Runs the calls from `draw_call`, one at a time on each client.
void run_calls(SimulatedCluster& cluster, const std::vector<TestClient*>& clients, int call_count,
               const std::function<Call(size_t client_index)>& draw_call) {
  std::vector<PendingCall> calls(clients.size());
  const auto is_finished = [](const PendingCall& call) { return !call || call->has_value(); };
  SeededRandom& random = cluster.get_world().get_random();
  for (int started_count = 0; started_count < call_count; ++started_count) {
    cluster.run_for(random.draw_duration(0ms, 10ms));
    ASSERT_TRUE(cluster.get_world().run_until(
        [&] { return std::ranges::any_of(calls, is_finished); }, 60s));
    size_t index = random.draw_below(calls.size());
    while (!is_finished(calls[index])) {
      index = (index + 1) % calls.size();
    }
    calls[index] = clients[index]->start_attempt(draw_call(index));
  }
  ASSERT_TRUE(
      cluster.get_world().run_until([&] { return std::ranges::all_of(calls, is_finished); }, 60s));
}

// Draws mutations without regard to permissions. Objects are addressed by inode id.
class MutationSource {
 public:
  MutationSource(SeededRandom& random, InodeId top_id) : random_(random), directory_ids_{top_id} {}

  Call draw_mutation(bool is_restricted) {
    const InodeId parent_id = random_.draw_element(directory_ids_);
    const InodeId other_parent_id = random_.draw_element(directory_ids_);
    const InodeId inode_id =
        file_ids_.empty() || random_.draw_chance(40) ? parent_id : random_.draw_element(file_ids_);
    const std::string name = draw_name();
    const std::string other_name = draw_name();
    const uint64_t offset = random_.draw_below(2000);
    switch (random_.draw_below(10)) {
      case 0:
      case 1:
      case 2:
        return draw_creation(parent_id, name, is_restricted);
      case 3:
      case 4:
        return
            [=, mode = static_cast<client::RenameMode>(offset % 3)](client::Operation& operation) {
              return operation.rename_entry(parent_id, name, other_parent_id, other_name, mode);
            };
      case 5:
        return [=](client::Operation& operation) {
          return offset % 2 == 0 ? operation.unlink_file(parent_id, name)
                                 : operation.remove_directory(parent_id, name);
        };
      case 6:
        return [=](client::Operation& operation) {
          return operation.link_object(inode_id, parent_id, name).map([](const client::InodeView&) {
          });
        };
      case 7:
        return [=](client::Operation& operation) {
          const client::WriteOptions options{.mode_bits_to_clear = offset % 2 == 0 ? 06000U : 0U};
          return operation.write_data(inode_id, offset, "data", options).map([](uint64_t) {});
        };
      default:
        return [inode_id, is_top = inode_id == directory_ids_.front(),
                changes = draw_changes()](client::Operation& operation) {
          return is_top ? operation.flush_mutations()
                        : operation.set_attributes(inode_id, changes)
                              .map([](const client::InodeView&) {});
        };
    }
  }

 private:
  std::string draw_name() { return std::to_string(random_.draw_below(4)); }
  uint32_t draw_user_id() { return random_.draw_chance(50) ? kUserId : kOtherUserId; }
  uint32_t draw_group_id() { return random_.draw_chance(50) ? kGroupId : kOtherGroupId; }

  Call draw_creation(InodeId parent_id, const std::string& name, bool is_restricted) {
    const uint32_t mode = random_.draw_element(kModes);
    const bool is_directory = random_.draw_chance(50);
    client::CreateOptions options = is_directory ? make_own_directory(mode) : make_own_file(mode);
    if (!is_restricted || random_.draw_chance(20)) {
      options.user_id = draw_user_id();
      options.group_id = draw_group_id();
    }
    return [=, this](client::Operation& operation) {
      return operation.create_object(parent_id, name, options)
          .map([&](const client::InodeView& view) {
            (is_directory ? directory_ids_ : file_ids_).push_back(view.inode_id);
          });
    };
  }

  client::AttributeChanges draw_changes() {
    constexpr std::array<std::string_view, 3> kNames = {"user.a", "trusted.a",
                                                        "security.capability"};
    switch (random_.draw_below(7)) {
      case 0:
        return {.user_id = draw_user_id()};
      case 1:
        return {.group_id = draw_group_id()};
      case 2:
        return {.size_bytes = random_.draw_below(2000)};
      case 3:
        return {.extended_attribute = {{random_.draw_element(kNames), "value"}}};
      case 4:
        return {.extended_attribute = {{random_.draw_element(kNames), std::nullopt}}};
      default:
        return {.mode = random_.draw_element(kModes)};
    }
  }

  SeededRandom& random_;
  std::vector<InodeId> directory_ids_;
  std::vector<InodeId> file_ids_;
};

class RandomHistory : public testing::TestWithParam<int> {};

INSTANTIATE_TEST_SUITE_P(Seeds, RandomHistory, testing::Range(1, 21));

TEST_P(RandomHistory, NoMutationThatTheClientAcceptsIsRejected) {
  TrustCluster trust(GetParam(), GetParam() % 2 == 0 ? 3 : 0);
  MutationSource source(trust.cluster.get_world().get_random(),
                        trust.commit_directory(0, "/top", 0777));
  const std::vector<TestClient*> clients = {&trust.add_user(1), &trust.add_user(2),
                                            trust.administrators[0]};
  // A client that runs alone folds long runs of mutations.
  for (size_t round = 0; round < 12; ++round) {
    const size_t index = round % 4;
    const bool is_alone = index < clients.size();
    run_calls(trust.cluster, is_alone ? std::vector{clients[index]} : clients, 150,
              [&](size_t client_index) {
                return source.draw_mutation((is_alone ? index : client_index) < 2);
              });
  }
  for (TestClient* client : clients) {
    ASSERT_OK(client->flush_mutations());
  }
  trust.expect_clean_file_system();
}

// The file holds "secret" only while one of its ancestors is closed.
TEST_P(RandomHistory, AUserNeverReadsWhatIsWrittenUnderAClosedAncestor) {
  TrustCluster trust(GetParam());
  SeededRandom& random = trust.cluster.get_world().get_random();
  const auto draw_shard = [&] { return static_cast<ShardId>(random.draw_below(3)); };
  const std::array<InodeId, 2> directory_ids = {
      trust.commit_directory(draw_shard(), "/top", 0755),
      trust.commit_directory(draw_shard(), "/top/middle", 0755)};
  const InodeId file_id = trust.commit_file(draw_shard(), "/top/middle/file", 0644, "public");
  // The servers are further apart than the clients are from them, so a writer overtakes a check.
  for (ServerId server_id = 0; server_id < 3; ++server_id) {
    trust.cluster.get_network().set_link(
        trust.cluster.get_server(server_id).get_address(),
        trust.cluster.get_server((server_id + 1) % 3).get_address(),
        {.latency = 1ms, .jitter = 40ms});
  }
  const auto set_mode = [](InodeId inode_id, uint32_t mode) -> Call {
    return [=](client::Operation& operation) {
      return operation.set_attributes(inode_id, {.mode = mode}).map([](const client::InodeView&) {
      });
    };
  };
  const auto set_content = [&](std::string_view content) -> Call {
    return [=](client::Operation& operation) {
      return operation.write_data(file_id, 0, content, {}).map([](uint64_t) {});
    };
  };
  const std::vector<Call> steps = {
      set_mode(directory_ids[0], 0700), set_content("secret"), set_mode(directory_ids[1], 0700),
      set_mode(directory_ids[0], 0755), set_content("public"), set_mode(directory_ids[1], 0755)};
  size_t step_count = 0;
  std::map<std::string, int> read_counts;
  run_calls(trust.cluster,
            {trust.administrators.at(draw_shard()), &trust.add_user(draw_shard()),
             &trust.add_user(draw_shard())},
            6000, [&](size_t client_index) -> Call {
              if (client_index == 0) {
                // The tree stays open for longer, so that reads succeed too.
                if (random.draw_chance(step_count % steps.size() == 0 ? 1 : 10)) {
                  return steps[step_count++ % steps.size()];
                }
                return [](client::Operation&) { return Result<void>(); };
              }
              return [&](client::Operation& operation) {
                return operation.read_data(file_id, 0, 6).map([&](const std::string& content) {
                  ++read_counts[content];
                });
              };
            });
  EXPECT_GT(read_counts["public"], 0);
  EXPECT_EQ(read_counts["secret"], 0);
}

}  // namespace
}  // namespace epochfs
