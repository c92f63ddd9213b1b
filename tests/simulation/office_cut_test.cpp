// The random workload, with office cuts as the only fault. No mutation may be lost, however long a
// cut lasts and whatever the other offices take over meanwhile.
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <deque>

#include "base/probe.h"
#include "model/session_timing.h"
#include "simulation/history_checker.h"
#include "simulation/violation.h"
#include "simulation/workload_client.h"

namespace epochfs {
namespace {

constexpr uint64_t kGroupCount = 4;
constexpr uint64_t kSeedsPerGroup = EPOCHFS_SEEDS_PER_GROUP / 2 + 1;
constexpr int kCutCount = 4;
constexpr Duration kTimeout = std::chrono::minutes(5);

Scenario draw_office_scenario(uint64_t seed) {
  const Scenario drawn = draw_scenario(seed);
  return {
      .cluster = {.seed = seed, .site_count = 2, .lease_duration = drawn.cluster.lease_duration},
      .client = drawn.client,
      .workload = drawn.workload};
}

Result<HistoryFacts> end_sessions(SimulatedCluster& cluster, const Recording& recording) {
  HistoryFacts facts{.is_loss_permitted = false};
  cluster.run_for(2 * get_session_timeout(cluster.get_options().lease_duration));
  for (const SessionId session_id : recording.session_ids) {
    ASSIGN_OR_RETURN(const proto::SessionState state, cluster.query_session(session_id));
    facts.committed_sequences[session_id] = state.committed_sequence();
    if (state.has_expiry_sequence()) {
      facts.expiry_sequences[session_id] = state.expiry_sequence();
    }
  }
  return facts;
}

Result<void> run_office_cuts(uint64_t seed) {
  const Scenario scenario = draw_office_scenario(seed);
  const Duration session_timeout = get_session_timeout(scenario.cluster.lease_duration);
  SimulatedCluster cluster(scenario.cluster);
  SeededRandom& random = cluster.get_world().get_random();
  Recording recording;
  std::deque<WorkloadClient> clients;
  for (uint32_t home_index = 0; home_index < scenario.workload.client_count; ++home_index) {
    clients.emplace_back(cluster, recording, scenario, home_index, 0);
  }
  for (int cut_index = 0; cut_index < kCutCount; ++cut_index) {
    cluster.run_for(random.draw_duration(Duration(0), std::chrono::seconds(3)));
    cluster.cut_site(random.draw_below(scenario.cluster.site_count));
    cluster.run_for(random.draw_duration(session_timeout * 3 / 4, 2 * session_timeout));
    cluster.heal_all_cuts();
  }
  std::ranges::for_each(clients, &WorkloadClient::start_shutdown);
  if (!cluster.get_world().run_until(
          [&] { return std::ranges::none_of(clients, &WorkloadClient::has_pending_operation); },
          kTimeout)) {
    return make_violation("an operation still waits after the last cut");
  }
  ASSIGN_OR_RETURN(const HistoryFacts facts, end_sessions(cluster, recording));
  return check_history(recording.history, facts);
}

class OfficeCuts : public testing::TestWithParam<uint64_t> {
 protected:
  OfficeCuts() { spdlog::set_level(spdlog::level::critical); }
};

TEST_P(OfficeCuts, LoseNoMutation) {
  for (uint64_t seed = GetParam(); seed < GetParam() + kSeedsPerGroup; ++seed) {
    const Result<void> result = run_office_cuts(seed);
    EXPECT_TRUE(result) << "seed=" << seed << ": " << result.error().message;
  }
  EXPECT_GT(get_probe_counter("client.mutation_waits_for_commit"), 0);
}

INSTANTIATE_TEST_SUITE_P(FirstSeed, OfficeCuts,
                         testing::Range<uint64_t>(0, kGroupCount* kSeedsPerGroup, kSeedsPerGroup));

}  // namespace
}  // namespace epochfs
