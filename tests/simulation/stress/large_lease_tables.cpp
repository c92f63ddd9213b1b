// The stress scenarios of leases: many ranges on a shard, and many operations that wait for them.
#include <algorithm>
#include <span>
#include <string>
#include <vector>

#include "base/probe.h"
#include "simulation/final_audit.h"
#include "simulation/stress/stress_scenarios.h"
#include "simulation/violation.h"

namespace epochfs {
namespace {

using std::chrono::microseconds;
using std::chrono::milliseconds;
using std::chrono::seconds;

// The work that the ranges of a run add to a failover is extrapolated to this many ranges.
constexpr int64_t kModeledRangeCount = 20'000'000;
constexpr Duration kMaxFailoverDuration = seconds(2);
constexpr int kFailoverCount = 3;
// An operation waits for a few leases on its path, for space and for its save.
constexpr uint64_t kMaxAttemptsPerOperation = 20;
// Of waiting lease requests. It is below the number of operations, so quadratic work exceeds it.
constexpr uint64_t kMaxEvaluationsPerOperation = 100;

std::string get_file_path(uint64_t index, uint64_t directory_count) {
  return fmt::format("/tree/{}/{}", index % directory_count, index);
}

Result<TestClient*> create_tree(StressRun& run, uint64_t file_count, uint64_t directory_count) {
  ASSIGN_OR_RETURN(TestClient* const owner,
                   run.add_writer("/tree", {.client = {.epoch_mutation_count = 256}}));
  for (uint64_t index = 0; index < file_count; ++index) {
    if (index < directory_count) {
      RETURN_IF_ERROR(owner->create_directory(fmt::format("/tree/{}", index)));
    }
    // Files that are created in one directory get consecutive ids, which the renames interleave.
    RETURN_IF_ERROR(owner->create_file("/tree/new"));
    RETURN_IF_ERROR(owner->rename_path("/tree/new", get_file_path(index, directory_count)));
    if (index % 256 == 0) {
      RETURN_IF_ERROR(owner->flush_mutations());
    }
  }
  RETURN_IF_ERROR(owner->flush_mutations());
  return owner;
}

struct FailoverCost {
  Duration total = Duration::max();
  Duration reading = Duration::max();  // Of the tasks that read a store. It varies far less.
};

// Returns the cost of all tasks within kMaxFailoverDuration of the leader's crash. A measurement
// that ended with the first commit would include a varying number of reconnections.
// `paused_clients` resume after the election, so their number of attempts does not depend on its
// duration.
Result<FailoverCost> measure_failover(StressRun& run, SimulatedCluster& cluster, TestClient& writer,
                                      std::span<TestClient* const> paused_clients) {
  SimulatedWorld& world = cluster.get_world();
  cluster.run_for(seconds(1));
  const Duration crash_time = world.get_elapsed_time();
  const InvariantMonitor& monitor = run.get_monitor();
  const FailoverCost initial_cost{monitor.get_total_task_duration(),
                                  monitor.get_reading_task_duration()};
  for (TestClient* client : paused_clients) {
    client->get_process().pause_process();
  }
  run.crash_leader(kRootShardId, 2 * kMaxFailoverDuration);
  RETURN_IF_ERROR(writer.create_file(fmt::format("/work/{}", crash_time.count())));
  for (TestClient* client : paused_clients) {
    cluster.wait_for_leader(kRootShardId);
    client->get_process().resume_process();
  }
  RETURN_IF_ERROR(writer.flush_mutations());
  if (const Duration duration = world.get_elapsed_time() - crash_time;
      duration > kMaxFailoverDuration) {
    return make_violation("the failover took duration_ms={}", duration / milliseconds(1));
  }
  cluster.run_for(crash_time + kMaxFailoverDuration - world.get_elapsed_time());
  const FailoverCost cost{monitor.get_total_task_duration() - initial_cost.total,
                          monitor.get_reading_task_duration() - initial_cost.reading};
  cluster.run_for(3 * kMaxFailoverDuration);
  return cost;
}

// An election that needs a second round costs more, whatever the number of ranges.
Result<FailoverCost> measure_cheapest_failover(StressRun& run, SimulatedCluster& cluster,
                                               TestClient& writer,
                                               std::span<TestClient* const> paused_clients) {
  FailoverCost min_cost;
  for (int index = 0; index < kFailoverCount; ++index) {
    ASSIGN_OR_RETURN(const FailoverCost cost,
                     measure_failover(run, cluster, writer, paused_clients));
    min_cost = {std::min(min_cost.total, cost.total), std::min(min_cost.reading, cost.reading)};
  }
  return min_cost;
}

}  // namespace

Result<void> run_many_leases(StressRun& run) {
  SeededRandom& random = run.get_random();
  const uint64_t file_count = random.draw_between(3000, 5000);
  const uint64_t directory_count = file_count / 100 * 2;
  run.get_cluster_options().lease_duration = seconds(20);
  run.get_cluster_options().shard_count = 1;
  // Each step of a release takes one commit, so only the default step size can complete a downgrade
  // of the writer's idle leases within kMaxFailoverDuration.
  TestClientOptions writer_options;
  if (random.draw_chance(50)) {
    run.get_cluster_options().lease_table_options.step_segment_count =
        server::LeaseTableOptions().step_segment_count;
  } else {
    writer_options.client.exclusive_idle_timeout = std::chrono::hours(1);
  }
  SimulatedCluster& cluster = run.start_cluster();
  ASSIGN_OR_RETURN(TestClient* const owner, create_tree(run, file_count, directory_count));
  RETURN_IF_ERROR(owner->shut_down());
  ASSIGN_OR_RETURN(TestClient* const writer, run.add_writer("/work", writer_options));
  std::vector<TestClient*> readers(random.draw_between(6, 10));
  for (TestClient*& reader : readers) {
    reader = &cluster.add_client({.client = {.prefetches_trees = false}});
    RETURN_IF_ERROR(reader->get_attributes("/tree"));
  }
  ASSIGN_OR_RETURN(const FailoverCost base_costs,
                   measure_cheapest_failover(run, cluster, *writer, readers));

  uint64_t range_count = 0;
  for (TestClient* reader : readers) {
    // Every second inode id is in another directory, so no two ranges merge.
    for (uint64_t index = 0; index < file_count; index += 2) {
      RETURN_IF_ERROR(reader->get_attributes(get_file_path(index, directory_count)));
    }
    range_count += reader->get_status().shared_lease_count;
  }
  ASSIGN_OR_RETURN(const FailoverCost costs,
                   measure_cheapest_failover(run, cluster, *writer, readers));
  for (const auto& [base_cost, cost] :
       {std::pair(base_costs.total, costs.total), std::pair(base_costs.reading, costs.reading)}) {
    if (range_count < file_count ||
        (cost - base_cost) * (kModeledRangeCount / static_cast<int64_t>(range_count)) >
            kMaxFailoverDuration) {
      return make_violation(
          "range_count={} raises the work of a failover from duration_us={} to {}", range_count,
          base_cost / microseconds(1), cost / microseconds(1));
    }
  }
  // kMaxFailoverDuration also holds if the readers reconnect during the election.
  RETURN_IF_ERROR(measure_cheapest_failover(run, cluster, *writer, {}));

  // The new leader recalls the leases of the running readers, and ends the session of a dead one.
  const SessionId dead_session_id = readers.front()->get_status().session_id;
  readers.front()->crash_client();
  const std::string path = get_file_path(2 * random.draw_below(file_count / 2), directory_count);
  RETURN_IF_ERROR(writer->write_file(path, 0, "new"));
  RETURN_IF_ERROR(check_file_range(*readers.back(), path, 0, "new"));
  RETURN_IF_ERROR(wait_until_session_ends(cluster, dead_session_id, seconds(60)));
  return check_file_system(*writer);
}

Result<void> run_blocked_operations(StressRun& run) {
  SeededRandom& random = run.get_random();
  const uint64_t operation_count = random.draw_between(200, 600);
  const uint64_t directory_count = draw_one_of<uint64_t>(random, {1, 20, operation_count});
  SimulatedCluster& cluster = run.start_cluster();
  ASSIGN_OR_RETURN(TestClient* const owner, create_tree(run, operation_count, directory_count));
  ASSIGN_OR_RETURN(TestClient* const writer, run.add_writer("/work"));
  const SessionId session_id = writer->get_status().session_id;

  const std::atomic<uint64_t>& waiter_evaluation_counter =
      get_probe_counter("participant.waiter_evaluated");
  const uint64_t initial_evaluation_count = waiter_evaluation_counter;
  // The attempts may outlive this function.
  const auto attempt_count = std::make_shared<uint64_t>(0);
  std::vector<std::shared_ptr<std::optional<Result<uint64_t>>>> outcomes;
  outcomes.reserve(operation_count);
  for (uint64_t index = 0; index < operation_count; ++index) {
    outcomes.push_back(
        writer->start_attempt([attempt_count, path = get_file_path(index, directory_count)](
                                  client::Operation& operation) -> Result<uint64_t> {
          ++*attempt_count;
          ASSIGN_OR_RETURN(const InodeId inode_id, resolve_path(operation, path));
          return operation.write_data(inode_id, 0, "x", {});
        }));
  }
  const uint64_t max_attempt_count = operation_count * kMaxAttemptsPerOperation;
  for (const auto& outcome : outcomes) {
    if (!cluster.get_world().run_until(
            [&] { return *outcome || *attempt_count > max_attempt_count; }) ||
        *attempt_count > max_attempt_count) {
      return make_violation("operation_count={} operations are incomplete after attempt_count={}",
                            operation_count, *attempt_count);
    }
    RETURN_IF_ERROR(**outcome);
  }
  const uint64_t evaluation_count = waiter_evaluation_counter - initial_evaluation_count;
  if (evaluation_count > operation_count * kMaxEvaluationsPerOperation) {
    return make_violation("operation_count={} operations cost the shards evaluation_count={}",
                          operation_count, evaluation_count);
  }
  if (writer->get_status().session_id != session_id) {
    return make_violation("session_id={} expired without a fault", session_id);
  }
  return check_file_range(
      *owner, get_file_path(random.draw_below(operation_count), directory_count), 0, "x");
}

}  // namespace epochfs
