#include <map>
#include <string>
#include <vector>

#include "simulation/file_system_call.h"
#include "simulation/stress/stress_scenarios.h"
#include "simulation/violation.h"

namespace epochfs {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

constexpr uint64_t kContentBytes = 256 * kKiB;
constexpr int kFileCount = 24;

// Changes `content` a little or not at all, and returns all or a part of it.
std::string draw_next_version(SeededRandom& random, std::string& content) {
  for (int count = draw_one_of(random, {0, 1, 100}); count > 0; --count) {
    const std::string insertion = generate_data(random.draw_number(), 20);
    const uint64_t offset = random.draw_below(content.size());
    content.replace(offset, random.draw_below(40), insertion);
  }
  return content.substr(random.draw_chance(50) ? 0 : random.draw_below(content.size()));
}

void inject_fault(StressRun& run, SimulatedCluster& cluster, const TestClient& writer) {
  SeededRandom& random = run.get_random();
  const SimulatedClusterOptions& options = cluster.get_options();
  SimulatedHost& host = random.draw_chance(50)
                            ? cluster.get_edge(0, random.draw_below(options.edge_count))
                            : cluster.get_server(random.draw_below(options.server_count));
  const Duration downtime = random.draw_duration(Duration(0), milliseconds(1500));
  if (random.draw_chance(25)) {
    run.crash_leader(random.draw_below(options.shard_count), downtime);
    cluster.run_for(downtime + seconds(1));
  } else if (random.draw_chance(33)) {
    host.crash_host();
    cluster.run_for(downtime);
    host.restart_host();
  } else if (random.draw_chance(50)) {
    host.stall_background_work(shared_cache::kCacheServiceId, 3 * downtime);
  } else {
    cluster.get_network().reset_connections(writer.get_address());
  }
}

Result<void> check_file(TestClient& reader, const std::string& path, const std::string& expected) {
  ASSIGN_OR_RETURN(const std::string content, reader.read_file(path));
  if (content != expected) {
    return make_violation("path={:?} differs from the {} written bytes", path, expected.size());
  }
  return {};
}

}  // namespace

Result<void> run_repeated_uploads(StressRun& run) {
  SeededRandom& random = run.get_random();
  SimulatedClusterOptions& options = run.get_cluster_options();
  options.edge_count = draw_one_of(random, {1, 3});
  options.lease_duration = seconds(20);
  options.office_cache_bytes = draw_one_of(random, {2 * kMiB, kGiB});
  options.delta_cache_bytes = draw_one_of(random, {kMiB, kGiB});
  SimulatedCluster& cluster = run.start_cluster();
  std::vector<TestClient*> writers;
  for (int index = 0; index < 3; ++index) {
    ASSIGN_OR_RETURN(
        TestClient* const writer,
        run.add_writer(fmt::format("/{}", index), {.client = {.fold_duration = milliseconds(20)}}));
    writers.push_back(writer);
  }
  cluster.run_for(seconds(3));
  cluster.schedule_cache_damage(seconds(10));
  TestClient& reader = cluster.add_client();
  std::string content = generate_data(random.draw_number(), kContentBytes);
  std::map<std::string, std::string> expected_contents;
  for (int file_index = 0; file_index < kFileCount; ++file_index) {
    const uint64_t writer_index = random.draw_below(writers.size());
    TestClient& writer = *writers[writer_index];
    const std::string path = fmt::format("/{}/{}", writer_index, file_index);
    const std::string& expected = expected_contents[path] = draw_next_version(random, content);
    RETURN_IF_ERROR(writer.create_file(path, expected));
    RETURN_IF_ERROR(writer.save_mutations());
    cluster.run_for(random.draw_duration(Duration(0), milliseconds(150)));
    if (random.draw_chance(25)) {
      inject_fault(run, cluster, writer);
    } else if (random.draw_chance(20)) {
      RETURN_IF_ERROR(check_file(reader, path, expected));
    }
  }
  if (random.draw_chance(30)) {
    writers.front()->crash_client();
  }
  for (const auto& [path, expected] : expected_contents) {
    RETURN_IF_ERROR(check_file(reader, path, expected));
  }
  return {};
}

}  // namespace epochfs
