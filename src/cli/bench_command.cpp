#include <unistd.h>

#include <filesystem>
#include <map>
#include <memory>
#include <string>

#include "cli/command.h"
#include "cli/local_cluster_options.h"
#include "local_cluster/lifecycle.h"
#include "scenario/scenario.h"

namespace epochfs {
namespace {

struct BenchArguments {
  Scenario scenario = nullptr;
  ScenarioOptions options;
  LocalClusterOptions cluster{.site_count = 3, .mount_count = 0};
  std::filesystem::path cluster_directory;
  bool is_json = false;
};

Result<void> run_on_cluster(const BenchArguments& arguments, const ClusterLayout& layout) {
  ASSIGN_OR_RETURN(const LocalCluster cluster, load_local_cluster(layout));
  ScenarioReport report;
  Result<void> result = run_scenario(arguments.scenario, arguments.options, cluster, report);
  if (arguments.is_json) {
    fmt::print("{}\n", report.dump());
  } else {
    for (const auto& [name, value] : report.items()) {
      fmt::print("{:<26}{}\n", name, value.dump());
    }
  }
  return result;
}

Result<void> run_bench(const BenchArguments& arguments) {
  const bool is_temporary = arguments.cluster_directory.empty();
  std::string directory = is_temporary
                              ? std::filesystem::temp_directory_path() / "epochfs-bench.XXXXXX"
                              : arguments.cluster_directory;
  if (is_temporary && mkdtemp(directory.data()) == nullptr) {
    return make_system_error(fmt::format("cannot create {:?}", directory));
  }
  const ClusterLayout layout = make_cluster_layout(directory);
  RETURN_IF_ERROR(start_cluster_from_child_process(layout, arguments.cluster));
  Result<void> result = run_on_cluster(arguments, layout);
  if (!is_temporary) {
    return result;
  }
  RETURN_IF_ERROR(stop_local_cluster(layout, Duration::zero()));
  if (!result) {
    return make_error(result.error().code, "{}; the logs are in {:?}", result.error().message,
                      directory);
  }
  std::filesystem::remove_all(directory);
  return {};
}

}  // namespace

void add_bench_command(CLI::App& parent) {
  CLI::App& command = *parent.add_subcommand(
      "bench", "Run a scale scenario with client processes on a local cluster, and verify it");
  const auto arguments = std::make_shared<BenchArguments>();
  ScenarioOptions& options = arguments->options;
  static const std::map<std::string, Scenario> scenarios = {
      {"fleet", run_fleet},
      {"hot-recall", run_hot_recall},
      {"memory-pressure", run_memory_pressure},
      {"replay-storm", run_replay_storm}};
  command
      .add_option_function<std::string>(
          "SCENARIO",
          [arguments](const std::string& name) { arguments->scenario = scenarios.at(name); })
      ->check(CLI::IsMember(scenarios))
      ->required();
  command.add_flag("--json", arguments->is_json, "Print the figures as one JSON object");
  command
      .add_option(
          "--cluster", arguments->cluster_directory,
          "Use or create this local cluster, and leave it running (default: a temporary one)")
      ->type_name("DIR");
  command.add_option("--clients", options.client_count, "Client processes (default: full size)")
      ->check(CLI::Range(1, 10000));
  command
      .add_option("--operations", options.operation_count,
                  "Mutations per client; for hot-recall, in the epoch (default: full size)")
      ->check(CLI::PositiveNumber);
  add_size_option(command, "--file-size", options.file_bytes, "Size of each file")
      ->default_str("256B");
  add_duration_option(command, "--duration", options.duration, "fleet: time limit")
      ->default_str("20min");
  command
      .add_option("--outputs-per-save", options.outputs_per_save, "fleet: files between two saves")
      ->check(CLI::PositiveNumber)
      ->capture_default_str();
  command.add_flag("--restart-all", options.restarts_all_servers,
                   "replay-storm: restart every server");
  command.add_flag("--writers", options.has_waiting_writers, "hot-recall: the waiters write");
  add_size_option(command, "--memory-limit", options.memory_limit_bytes,
                  "memory-pressure: the limit")
      ->default_str("256MiB");
  add_local_cluster_options(command, arguments->cluster);
  set_command_action(command, [arguments] { return run_bench(*arguments); });
}

}  // namespace epochfs
