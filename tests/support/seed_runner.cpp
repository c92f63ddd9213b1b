#include "support/seed_runner.h"

#include <fmt/core.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <cstdio>
#include <cstring>
#include <fstream>
#include <map>
#include <string>
#include <thread>

#include "base/check.h"
#include "base/probe.h"

namespace epochfs {
namespace {

constexpr std::string_view kProbePrefix = "probe ";

struct SimulateOptions {
  uint64_t first_seed = 0;
  uint64_t seed_count = 1;
  uint64_t seed_step = 1;
  unsigned job_count = std::thread::hardware_concurrency();
  unsigned timeout_s = 300;
  int verbosity = 0;
};

// Prints the violation, or the probe counts. Returns the exit status.
int run_seed(const SeedFunction& simulate, uint64_t seed) {
  if (const Result<void> result = simulate(seed); !result) {
    fmt::print("{}\n", result.error().message);
    return 1;
  }
  for (const auto& [name, count] : get_probe_counts()) {
    fmt::print("{}{} {}\n", kProbePrefix, name, count);
  }
  return 0;
}

class SeedRunner {
 public:
  SeedRunner(const SimulateOptions& options, const SeedFunction& simulate)
      : options_(options), simulate_(simulate) {}

  int run_all_seeds() {
    for (uint64_t index = 0; index < options_.seed_count; ++index) {
      if (children_.size() == options_.job_count) {
        collect_child();
      }
      start_child(options_.first_seed + (index * options_.seed_step));
    }
    while (!children_.empty()) {
      collect_child();
    }
    fmt::print("{:>12} {:>8}  probe\n", "count", "seeds");
    for (const auto& [name, total] : probe_totals_) {
      fmt::print("{:>12} {:>8}  {}\n", total.count, total.seed_count, name);
    }
    fmt::print("{} of {} seeds failed\n", failure_count_, options_.seed_count);
    return failure_count_ == 0 ? 0 : 1;
  }

 private:
  struct Child {
    uint64_t seed = 0;
    int output_descriptor = -1;
  };
  struct ProbeTotal {
    uint64_t count = 0;
    uint64_t seed_count = 0;
  };

  void start_child(uint64_t seed) {
    const int output_descriptor = memfd_create("output", 0);
    CHECK(output_descriptor >= 0, "memfd_create: {}", std::strerror(errno));
    std::fflush(stdout);
    const pid_t process_id = fork();
    CHECK(process_id >= 0, "fork: {}", std::strerror(errno));
    if (process_id == 0) {
      dup2(output_descriptor, STDOUT_FILENO);
      dup2(output_descriptor, STDERR_FILENO);
      alarm(options_.timeout_s);
      std::exit(run_seed(simulate_, seed));
    }
    children_[process_id] = {seed, output_descriptor};
  }

  void collect_child() {
    int wait_status = 0;
    const pid_t process_id = wait(&wait_status);
    CHECK(process_id > 0, "wait: {}", std::strerror(errno));
    const Child child = children_.extract(process_id).mapped();
    std::ifstream output(fmt::format("/proc/self/fd/{}", child.output_descriptor));
    close(child.output_descriptor);
    std::string report = WIFSIGNALED(wait_status) ? strsignal(WTERMSIG(wait_status)) : "Violation";
    for (std::string line; std::getline(output, line);) {
      if (line.starts_with(kProbePrefix)) {
        add_probe_count(line.substr(kProbePrefix.size()));
      } else {
        report += ": " + line;
      }
    }
    if (wait_status != 0) {
      ++failure_count_;
      fmt::print("seed {}: {}\n", child.seed, report);
    }
  }

  void add_probe_count(const std::string& name_and_count) {
    const size_t separator_index = name_and_count.rfind(' ');
    ProbeTotal& total = probe_totals_[name_and_count.substr(0, separator_index)];
    total.count += std::stoull(name_and_count.substr(separator_index));
    ++total.seed_count;
  }

  const SimulateOptions& options_;
  const SeedFunction& simulate_;
  std::map<pid_t, Child> children_;
  std::map<std::string, ProbeTotal> probe_totals_;
  uint64_t failure_count_ = 0;
};

}  // namespace

int run_seeds_from_command_line(int argument_count, char** arguments,
                                const std::string& description, const SeedFunction& simulate) {
  SimulateOptions options;
  CLI::App app(description);
  app.add_option("first_seed", options.first_seed, "The first seed")->required();
  app.add_option("seed_count", options.seed_count, "The number of seeds");
  app.add_option("--step", options.seed_step, "The difference between two consecutive seeds");
  app.add_option("-j,--jobs", options.job_count, "Seeds to run at once")
      ->check(CLI::PositiveNumber);
  app.add_option("--timeout", options.timeout_s, "Wall-clock seconds after which a seed fails");
  app.add_flag("-v", options.verbosity,
               "Replay the first seed and log its calls and faults. Twice: also its messages");
  CLI11_PARSE(app, argument_count, arguments);

  spdlog::set_pattern("%v");
  if (options.verbosity > 0) {
    spdlog::set_level(options.verbosity == 1 ? spdlog::level::debug : spdlog::level::trace);
    return run_seed(simulate, options.first_seed);
  }
  spdlog::set_level(spdlog::level::critical);
  return SeedRunner(options, simulate).run_all_seeds();
}

}  // namespace epochfs
