#include <unistd.h>

#include <filesystem>
#include <map>
#include <memory>
#include <string>

#include "cli/command.h"
#include "cli/local_cluster_options.h"
#include "local_cluster/lifecycle.h"
#include "scenario/scenario.h"

namespace epochfs::cli {
namespace {

constexpr uint32_t kFullSizeMountCount = 10;

struct NamedScenario {
  scenario::Scenario run;
  bool uses_mounts = false;
};

const std::map<std::string, NamedScenario>& get_scenarios() {
  static const std::map<std::string, NamedScenario> scenarios = {
      {"fleet", {scenario::run_fleet, true}},
      {"hot-file", {scenario::run_hot_file}},
      {"hot-recall", {scenario::run_hot_recall, true}},
      {"load-tree", {scenario::run_load_tree}},
      {"mass-deletion", {scenario::run_mass_deletion, true}},
      {"memory-pressure", {scenario::run_memory_pressure}},
      {"replay-storm", {scenario::run_replay_storm, true}},
      {"shared-directory", {scenario::run_shared_directory}},
      {"shared-parent", {scenario::run_shared_parent, true}},
      {"shared-tree", {scenario::run_shared_tree}}};
  return scenarios;
}

struct BenchArguments {
  std::string scenario_name;
  scenario::ScenarioOptions options;
  bool is_json = false;
  local_cluster::LocalClusterOptions local_options{
      .site_count = 3, .mount_count = 0, .round_trip_time = "30ms,45ms,60ms"};
  std::filesystem::path local_directory;
  scenario::TargetCluster existing_cluster;
  std::string site_name;
  scenario::MachineGroupOptions machines;
};

// Covers the options that select the steps of a scenario, on which all load machines must agree.
uint64_t compute_fingerprint(const BenchArguments& arguments) {
  const scenario::ScenarioOptions& options = arguments.options;
  return std::hash<std::string>()(fmt::format(
      "{} {} {} {} {} {} {} {} {} {}", arguments.scenario_name, options.client_count.value_or(0),
      options.operation_count.value_or(0), options.file_bytes, options.duration.count(),
      options.outputs_per_save, options.mutations_per_second, options.has_waiting_writers,
      options.baseline_duration.count(), options.removes_files));
}

Result<void> run_on_cluster(const BenchArguments& arguments, const scenario::TargetCluster& cluster,
                            scenario::MachineGroup& machines) {
  scenario::ScenarioReport report;
  Result<void> result = scenario::run_scenario(get_scenarios().at(arguments.scenario_name).run,
                                               arguments.options, cluster, machines, report);
  if (arguments.is_json) {
    fmt::print("{}\n", report.dump());
  } else {
    report.erase("live_series");
    for (const auto& [name, value] : report.items()) {
      fmt::print("{:<36}{}\n", name, value.dump());
    }
  }
  return result;
}

Result<void> run_on_local_cluster(const BenchArguments& arguments,
                                  scenario::MachineGroup& machines) {
  const bool is_temporary = arguments.local_directory.empty();
  std::string directory = is_temporary
                              ? std::filesystem::temp_directory_path() / "epochfs-bench.XXXXXX"
                              : arguments.local_directory;
  if (is_temporary && mkdtemp(directory.data()) == nullptr) {
    return make_system_error(fmt::format("cannot create {:?}", directory));
  }
  const local_cluster::ClusterLayout layout = local_cluster::make_cluster_layout(directory);
  RETURN_IF_ERROR(
      scenario::start_cluster_from_child_process(machines, layout, arguments.local_options));
  ASSIGN_OR_RETURN(local_cluster::LocalCluster cluster, local_cluster::load_local_cluster(layout));
  Result<void> result =
      run_on_cluster(arguments, scenario::make_target_cluster(std::move(cluster)), machines);
  if (!is_temporary) {
    return result;
  }
  RETURN_IF_ERROR(local_cluster::stop_local_cluster(layout, std::chrono::seconds(10)));
  if (!result) {
    return make_error(result.error().code, "{}; the logs are in {:?}", result.error().message,
                      directory);
  }
  std::filesystem::remove_all(directory);
  return {};
}

Result<void> run_bench(const CLI::App& command, BenchArguments arguments) {
  ASSIGN_OR_RETURN(
      const std::unique_ptr<scenario::MachineGroup> machines,
      scenario::MachineGroup::join_machines(arguments.machines, compute_fingerprint(arguments)));
  scenario::TargetCluster& cluster = arguments.existing_cluster;
  if (!cluster.server_addresses.empty()) {
    ASSIGN_OR_RETURN(const double round_trip_seconds,
                     scenario::measure_round_trip_seconds(cluster.server_addresses.front()));
    cluster.sites = {{arguments.site_name, round_trip_seconds}};
    return run_on_cluster(arguments, cluster, *machines);
  }
  if (command.count("--mounts") == 0 && !arguments.options.client_count &&
      get_scenarios().at(arguments.scenario_name).uses_mounts) {
    arguments.local_options.mount_count = kFullSizeMountCount;
  }
  if (command.count("--bandwidth") == 0 && arguments.scenario_name == "memory-pressure") {
    arguments.local_options.bandwidth = "100Mbit";
  }
  return run_on_local_cluster(arguments, *machines);
}

void add_scenario_options(CLI::App& command, scenario::ScenarioOptions& options) {
  command.add_option("--clients", options.client_count, "Client processes (default: full size)")
      ->check(CLI::Range(1, 10000));
  command
      .add_option("--operations", options.operation_count,
                  "Mutations per client; for hot-recall, in the epoch; for shared-directory, files "
                  "per client; for hot-file, edits (default: full size)")
      ->check(CLI::PositiveNumber);
  add_size_option(command, "--file-size", options.file_bytes, "Size of each file")
      ->default_str("256B");
  add_duration_option(command, "--baseline", options.baseline_duration,
                      "How long the live traffic first runs alone")
      ->default_str("5s");
  add_duration_option(command, "--duration", options.duration,
                      "fleet, shared-directory: time limit")
      ->default_str("20min");
  command
      .add_option("--outputs-per-save", options.outputs_per_save,
                  "fleet, shared-parent: files between two saves")
      ->check(CLI::PositiveNumber)
      ->capture_default_str();
  command.add_option("--rate", options.mutations_per_second,
                     "fleet: mutations per second of all clients together (default: unlimited)");
  add_duration_option(command, "--kill-after", options.kill_delay,
                      "fleet: kill a server of the local cluster after this time");
  add_duration_option(command, "--fault-duration", options.fault_duration,
                      "shared-tree: how long the faults last")
      ->default_str("40s");
  command.add_option("--cut-site", options.cut_site_name,
                     "shared-tree: the site that is cut (default: the last of a local cluster)");
  command.add_flag("--restart-all", options.restarts_all_servers,
                   "replay-storm: restart every server of the local cluster");
  command.add_flag("--remove-files", options.removes_files,
                   "Delete the build mix's files once they are verified");
  command.add_flag("--writers", options.has_waiting_writers, "hot-recall: the waiters write");
  add_size_option(command, "--memory-limit", options.memory_limit_bytes,
                  "memory-pressure: the limit")
      ->default_str("256MiB");
}

void add_existing_cluster_options(CLI::App& command, BenchArguments& arguments) {
  scenario::TargetCluster& cluster = arguments.existing_cluster;
  CLI::Option* server =
      command
          .add_option("--server", cluster.server_addresses,
                      "Use the existing cluster with this server; repeat the option for more")
          ->type_name("HOST:PORT")
          ->allow_extra_args(false)
          ->excludes("--cluster", "--kill-after", "--restart-all");
  server->needs(command
                    .add_option("--credential", cluster.credential_path,
                                "A client credential issued with --root")
                    ->type_name("FILE")
                    ->needs(server));
  command.add_option("--site", arguments.site_name, "The office of this machine")->needs(server);
  command
      .add_option("--mount", cluster.mount_points,
                  "A mount of that cluster in which to run builds; repeat the option for more")
      ->type_name("DIR")
      ->allow_extra_args(false)
      ->needs(server);
  CLI::Option* rendezvous =
      command
          .add_option("--rendezvous", arguments.machines.address,
                      "The address on which load machine 0 listens for the others")
          ->type_name("HOST:PORT")
          ->needs(server);
  command.add_option("--machines", arguments.machines.machine_count, "Number of load machines")
      ->check(CLI::Range(1, 1000))
      ->needs(rendezvous);
  command.add_option("--machine", arguments.machines.machine_index, "This one's index, from 0")
      ->needs(rendezvous);
}

}  // namespace

void add_bench_command(CLI::App& parent) {
  CLI::App& command =
      *parent.add_subcommand("bench", "Run a scale scenario with client processes, and verify it");
  const auto arguments = std::make_shared<BenchArguments>();
  command.add_option("SCENARIO", arguments->scenario_name)
      ->check(CLI::IsMember(get_scenarios()))
      ->required();
  command.add_flag("--json", arguments->is_json, "Print the figures as one JSON object");
  add_scenario_options(command, arguments->options);
  command
      .add_option(
          "--cluster", arguments->local_directory,
          "Use or create this local cluster, and leave it running (default: a temporary one)")
      ->type_name("DIR");
  add_existing_cluster_options(command, *arguments);
  add_local_cluster_options(command, arguments->local_options);
  set_command_action(command, [&command, arguments] { return run_bench(command, *arguments); });
}

}  // namespace epochfs::cli
