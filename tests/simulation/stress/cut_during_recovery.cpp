#include <string>

#include "model/session_timing.h"
#include "proto/message.pb.h"
#include "simulation/stress/stress_scenarios.h"
#include "simulation/violation.h"

namespace epochfs {
namespace {

using std::chrono::seconds;

// Beyond the session timeout: the time in which a coordinator gives up on the edges, and then
// revokes.
constexpr Duration kMaxRevocationDelay = seconds(10);

// Runs the world until `reply_count` replies of the edges have reached a recovery, or it has ended.
void wait_for_recovery_replies(SimulatedCluster& cluster, uint64_t reply_count) {
  cluster.get_network().set_message_filter(
      [&](const auto&, const auto&, const proto::Message& message) {
        reply_count -= reply_count > 0 && message.has_edge_recover_reply() ? 1 : 0;
        return true;
      });
  std::ignore =
      cluster.get_world().run_until([&] { return reply_count == 0; },
                                    2 * get_session_timeout(cluster.get_options().lease_duration));
  cluster.get_network().set_message_filter({});
}

}  // namespace

Result<void> run_cut_during_recovery(StressRun& run) {
  SeededRandom& random = run.get_random();
  SimulatedClusterOptions& options = run.get_cluster_options();
  options.site_count = 2;
  options.edge_count = draw_one_of(random, {1, 3, 3, 5});
  options.edge_options.recover_reply_bytes = draw_one_of(random, {kKiB, kMiB});
  SimulatedCluster& cluster = run.start_cluster();
  const auto draw_client_options = [&](uint32_t site_index) {
    return TestClientOptions{.site_index = site_index,
                             .client = {.home_shard_id = random.draw_below(options.shard_count),
                                        .fold_duration = seconds(600)}};
  };
  ASSIGN_OR_RETURN(TestClient* const editor, run.add_writer("/source", draw_client_options(1)));
  RETURN_IF_ERROR(editor->create_file("/source/header", "old"));
  ASSIGN_OR_RETURN(TestClient* const builder, run.add_writer("/build", draw_client_options(0)));
  RETURN_IF_ERROR(check_file_range(*builder, "/source/header", 0, "old"));
  const uint64_t output_count = random.draw_between(1, 12);
  const std::string content(600, 'o');
  for (uint64_t index = 0; index < output_count; ++index) {
    RETURN_IF_ERROR(builder->create_file(fmt::format("/build/{}", index), content));
    RETURN_IF_ERROR(builder->save_mutations());
  }
  builder->crash_client();

  wait_for_recovery_replies(cluster, random.draw_between(1, 3 * options.edge_count));
  cluster.cut_site(0);
  if (random.draw_chance(30)) {
    cluster.run_for(random.draw_duration(Duration(0), seconds(1)));
    run.crash_leader(random.draw_below(options.shard_count), seconds(1));
  }
  editor->set_timeout(get_session_timeout(options.lease_duration) + kMaxRevocationDelay);
  if (const Result<void> result = editor->write_file("/source/header", 0, "new"); !result) {
    return make_violation("a file that the cut site has only read is blocked: {}",
                          result.error().message);
  }
  cluster.heal_all_cuts();
  for (uint64_t index = 0; index < output_count; ++index) {
    RETURN_IF_ERROR(check_file_range(*editor, fmt::format("/build/{}", index), 0, content));
  }
  return {};
}

}  // namespace epochfs
