#include <fmt/ranges.h>

#include <string>
#include <vector>

#include "simulation/stress/stress_scenarios.h"
#include "simulation/violation.h"

namespace epochfs {
namespace {

using std::chrono::seconds;

constexpr uint64_t kCachedBytes = 8 * kKiB;

Result<void> create_saved_file(TestClient& client, const std::string& path) {
  RETURN_IF_ERROR(client.create_file(path, "content"));
  return client.flush_mutations();
}

// A mount that outlived the restore either agrees with a new one, or fails with EIO.
Result<void> check_old_mount(TestClient& old_mount, TestClient& new_mount,
                             const std::string& directory) {
  const auto expected_names = new_mount.list_directory(directory);
  const auto names = old_mount.list_directory(directory);
  const bool is_correct =
      names ? expected_names == *names
            : names.error().code == std::errc::io_error ||
                  (!expected_names && names.error().code == expected_names.error().code);
  if (!is_correct) {
    return make_violation(
        "{} lists directory={:?} as {}", old_mount.get_address(), directory,
        names ? fmt::format("{}", fmt::join(*names, " ")) : names.error().message);
  }
  const std::string path = "/" + old_mount.get_address();
  const Result<void> result = create_saved_file(old_mount, path);
  if (!result && result.error().code != std::errc::io_error) {
    return make_violation("expected success or EIO, got: {}", result.error().message);
  }
  return result ? check_file_range(new_mount, path, 0, "content") : Result<void>();
}

// Mounts with a persistent cache, checks that the file has `expected_byte` throughout, and fills it
// with `new_byte`.
Result<void> rewrite_cached_file(SimulatedCluster& cluster, char expected_byte, char new_byte) {
  TestClient& mount =
      cluster.add_client({.client = {.disk_cache = {.path = cluster.get_cache_path("mount")}}});
  RETURN_IF_ERROR(check_file_range(mount, "/cached", 0, std::string(kCachedBytes, expected_byte)));
  RETURN_IF_ERROR(mount.write_file("/cached", 0, std::string(kCachedBytes, new_byte)));
  RETURN_IF_ERROR(mount.shut_down());
  mount.crash_client();
  return {};
}

}  // namespace

Result<void> run_cluster_restore(StressRun& run) {
  SeededRandom& random = run.get_random();
  SimulatedCluster& cluster = run.start_cluster();
  const Duration lease_duration = cluster.get_options().lease_duration;
  ASSIGN_OR_RETURN(TestClient* const early_writer, run.add_writer("/early"));
  RETURN_IF_ERROR(create_saved_file(*early_writer, "/early/kept"));
  RETURN_IF_ERROR(early_writer->create_file("/cached", std::string(kCachedBytes, 'a')));
  RETURN_IF_ERROR(rewrite_cached_file(cluster, 'a', 'b'));
  TestClient& reader = cluster.add_client();
  RETURN_IF_ERROR(reader.list_directory("/early"));
  cluster.run_for(seconds(1));
  std::vector<SimulatedHost::Disk> backups;
  backups.reserve(cluster.get_server_count());
  for (ServerId server_id = 0; server_id < cluster.get_server_count(); ++server_id) {
    backups.push_back(cluster.get_server(server_id).back_up_disk());
  }
  if (random.draw_chance(50)) {
    cluster.crash_all_servers();
    cluster.restart_all_servers();
  }
  RETURN_IF_ERROR(rewrite_cached_file(cluster, 'b', 'c'));
  ASSIGN_OR_RETURN(TestClient* const late_writer, run.add_writer("/late"));
  RETURN_IF_ERROR(create_saved_file(*late_writer, "/late/lost"));
  RETURN_IF_ERROR(
      create_saved_file(random.draw_chance(50) ? *early_writer : *late_writer, "/early/lost"));
  RETURN_IF_ERROR(reader.list_directory("/early"));
  cluster.run_for(random.draw_duration(Duration(0), lease_duration));

  RETURN_IF_ERROR(run.stop_monitor());
  cluster.crash_all_servers();
  for (ServerId server_id = 0; server_id < cluster.get_server_count(); ++server_id) {
    cluster.get_server(server_id).replace_disk(std::move(backups[server_id]));
  }
  cluster.run_for(random.draw_duration(Duration(0), 2 * lease_duration));
  // A mount that returns late finds servers whose logs and sessions have passed those that it knew.
  const std::vector<TestClient*> old_mounts = {early_writer, &reader, late_writer};
  for (const TestClient* mount : old_mounts) {
    if (random.draw_chance(40)) {
      cluster.isolate_host(mount->get_address());
    }
  }
  // Otherwise the disks went back without `epochfs restore`, as with reverted volume snapshots.
  if (cluster.get_options().seed % 4 < 2) {
    proto::RestorePlan plan;
    plan.set_cluster_id(1);
    plan.add_replaced_cluster_ids(0);
    for (ServerId server_id = 0; server_id < cluster.get_server_count(); ++server_id) {
      cluster.get_server(server_id).apply_restore_plan(plan);
    }
  }
  cluster.restart_all_servers();
  TestClient& new_mount = cluster.add_client();
  for (uint64_t index = random.draw_below(30); index > 0; --index) {
    RETURN_IF_ERROR(create_saved_file(new_mount, fmt::format("/new-{}", index)));
  }
  cluster.heal_all_cuts();
  cluster.run_for(2 * lease_duration);

  RETURN_IF_ERROR(rewrite_cached_file(cluster, 'b', 'd'));
  RETURN_IF_ERROR(new_mount.write_file("/cached", 0, std::string(kCachedBytes, 'e')));
  RETURN_IF_ERROR(rewrite_cached_file(cluster, 'e', 'f'));
  RETURN_IF_ERROR(check_file_range(new_mount, "/early/kept", 0, "content"));
  RETURN_IF_ERROR(check_old_mount(*early_writer, new_mount, "/early"));
  RETURN_IF_ERROR(check_old_mount(reader, new_mount, "/early"));
  return check_old_mount(*late_writer, new_mount, "/late");
}

}  // namespace epochfs
