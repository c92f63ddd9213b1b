#include <algorithm>
#include <string>
#include <vector>

#include "simulation/stress/stress_scenarios.h"
#include "simulation/violation.h"

namespace epochfs {
namespace {

constexpr uint64_t kMinServerCapacityBytes = 2 * kMiB;
constexpr uint64_t kMinUsablePercent = 80;

// Of as many sessions as shards, no shard of an empty cluster is the home of more than half.
Result<void> check_session_spread(SimulatedCluster& cluster) {
  const uint32_t shard_count = cluster.get_options().shard_count;
  std::vector<uint32_t> session_counts(shard_count);
  for (uint32_t index = 0; index < shard_count; ++index) {
    TestClient& client = cluster.add_client();
    RETURN_IF_ERROR(client.get_attributes("/"));
    ++session_counts.at(get_shard_id(client.get_status().session_id));
  }
  if (const uint32_t max_count = std::ranges::max(session_counts);
      max_count > (shard_count + 1) / 2) {
    return make_violation("one of shard_count={} shards has session_count={}", shard_count,
                          max_count);
  }
  return {};
}

}  // namespace

Result<void> run_unequal_capacities(StressRun& run) {
  SeededRandom& random = run.get_random();
  SimulatedClusterOptions& options = run.get_cluster_options();
  options.server_count = draw_one_of(random, {3, 4, 6, 6, 7, 9});
  options.shard_count =
      random.draw_chance(70) ? options.server_count : random.draw_between(2, options.server_count);
  // Only small servers can be filled, but a shard with less than 1 GiB may get no session.
  const bool is_filled = random.draw_chance(60);
  // Then only the servers of one shard are large.
  const bool has_large_shard = random.draw_chance(50);
  uint64_t total_bytes = 0;
  for (ServerId server_id = 0; server_id < options.server_count; ++server_id) {
    const int large_shard_factor = server_id < options.replica_count ? 4 : 1;
    const int factor = has_large_shard ? large_shard_factor : draw_one_of(random, {1, 1, 2, 4});
    total_bytes += options.server_capacity_overrides[server_id] =
        (is_filled ? kMinServerCapacityBytes : 4 * kGiB) * factor;
  }
  SimulatedCluster& cluster = run.start_cluster();
  // The pool learns the capacities of all servers.
  cluster.run_for(std::chrono::seconds(5));
  if (!is_filled) {
    return check_session_spread(cluster);
  }
  std::vector<TestClient*> writers(draw_one_of(random, {1, 1, 4}));
  for (size_t index = 0; index < writers.size(); ++index) {
    ASSIGN_OR_RETURN(writers[index], run.add_writer(fmt::format("/{}", index)));
  }
  ASSIGN_OR_RETURN(const client::SpaceUsage usage, writers.front()->get_space_usage());
  const uint64_t capacity_bytes = usage.capacity.bytes;
  if (capacity_bytes < kMinServerCapacityBytes ||
      capacity_bytes > total_bytes / options.replica_count) {
    return make_violation("servers with total_bytes={} report capacity_bytes={}", total_bytes,
                          capacity_bytes);
  }

  const std::string content(draw_one_of(random, {16 * kKiB, 64 * kKiB}), 'x');
  for (uint64_t written_bytes = 0; written_bytes < capacity_bytes * kMinUsablePercent / 100;
       written_bytes += content.size()) {
    const size_t index = random.draw_below(writers.size());
    if (const auto result =
            writers[index]->create_file(fmt::format("/{}/{}", index, written_bytes), content);
        !result) {
      return make_violation("writer_count={} failed at written_bytes={} of capacity_bytes={}: {}",
                            writers.size(), written_bytes, capacity_bytes, result.error().message);
    }
  }
  for (TestClient* writer : writers) {
    RETURN_IF_ERROR(writer->flush_mutations());
  }
  return {};
}

}  // namespace epochfs
