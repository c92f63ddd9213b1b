#include <spdlog/spdlog.h>
#include <unistd.h>

#include <atomic>
#include <chrono>
#include <csignal>
#include <memory>

#include "admin/admin_connection.h"
#include "base/check.h"
#include "cli/command.h"
#include "config/cluster_config.h"
#include "config/quantity.h"
#include "import/tree_import.h"

namespace epochfs::cli {
namespace {

constexpr uint32_t kMaxSessionCount = 256;
// In a log, where lines accumulate.
constexpr uint64_t kUpdatesPerLoggedLine = 10;

struct ImportArguments {
  std::filesystem::path config_path;
  tree_import::ImportOptions options;
};

// NOLINTNEXTLINE(cppcoreguidelines-avoid-non-const-global-variables): set by a signal handler.
std::atomic<bool> is_interrupted = false;

// A second signal ends the process.
void install_signal_handlers() {
  struct sigaction action{};
  action.sa_handler = [](int /*signal_number*/) { is_interrupted = true; };
  action.sa_flags = static_cast<int>(SA_RESETHAND | SA_RESTART);
  CHECK(sigaction(SIGINT, &action, nullptr) == 0 && sigaction(SIGTERM, &action, nullptr) == 0);
  CHECK(std::signal(SIGPIPE, SIG_IGN) != SIG_ERR);
}

// On a terminal, each update replaces the previous one.
class ProgressDisplay {
 public:
  void show_update(const tree_import::ImportProgress& progress) {
    if (is_terminal_) {
      fmt::print(stderr, "\r\033[K{}", describe_progress(progress));
    } else if (++update_count_ % kUpdatesPerLoggedLine == 0) {
      fmt::print(stderr, "{}\n", describe_progress(progress));
    }
  }

  void erase_update() const { fmt::print(stderr, "{}", is_terminal_ ? "\r\033[K" : ""); }

  [[nodiscard]] std::string describe_progress(const tree_import::ImportProgress& progress) const {
    const double seconds =
        std::chrono::duration<double>(std::chrono::steady_clock::now() - start_time_).count();
    return fmt::format(
        "{} copied ({}), {} unchanged, {} failed in {:.1f} s; {:.0f} files/s",
        progress.copied_count, config::format_size_bytes(progress.copied_bytes),
        progress.unchanged_count, progress.failure_count, seconds,
        static_cast<double>(progress.copied_count + progress.unchanged_count) / seconds);
  }

 private:
  bool is_terminal_ = isatty(STDERR_FILENO) != 0;
  std::chrono::steady_clock::time_point start_time_ = std::chrono::steady_clock::now();
  uint64_t update_count_ = 0;
};

// The cluster may have more shards than its file describes.
Result<proto::ClusterMap> fetch_cluster_map(const ImportArguments& arguments) {
  ASSIGN_OR_RETURN(config::ClusterConfig config,
                   config::load_cluster_config(arguments.config_path));
  ASSIGN_OR_RETURN(
      const std::unique_ptr<admin::AdminConnection> connection,
      admin::AdminConnection::create(std::move(config), arguments.options.credential_path));
  return connection->get_cluster_map();
}

Result<void> run_import(ImportArguments& arguments) {
  tree_import::ImportOptions& options = arguments.options;
  ASSIGN_OR_RETURN(options.cluster_map, fetch_cluster_map(arguments));
  if (spdlog::get_level() == spdlog::level::info) {
    spdlog::set_level(spdlog::level::warn);  // Each session would log its start.
  }
  ProgressDisplay display;
  options.on_failure = [&display](const std::string& source_path, const Error& error) {
    display.erase_update();
    fmt::print(stderr, "epochfs: skipping {:?}: {}\n", source_path, error.message);
  };
  options.on_progress = [&display](const tree_import::ImportProgress& progress) {
    display.show_update(progress);
    return !is_interrupted;
  };
  install_signal_handlers();
  const Result<tree_import::ImportProgress> progress = tree_import::import_tree(options);
  display.erase_update();
  RETURN_IF_ERROR(progress);
  fmt::print("{}\n", display.describe_progress(*progress));
  if (progress->failure_count != 0) {
    return make_error(std::errc::io_error,
                      "{} paths were skipped; correct them and repeat the command",
                      progress->failure_count);
  }
  return {};
}

}  // namespace

void add_import_command(CLI::App& parent) {
  CLI::App& command =
      *parent.add_subcommand("import", "Copy a local tree into the file system, without a mount");
  command.footer(
      "It keeps owners, modes, times, links, holes, extended attributes and ACLs. Repeat it to\n"
      "resume or update: it replaces the files that differ, and deletes no others.\n"
      "Example: epochfs import /srv/projects /projects --config cluster.toml --credential "
      "admin.pem");
  const auto arguments = std::make_shared<ImportArguments>();
  tree_import::ImportOptions& options = arguments->options;
  const auto check_not_empty = [](const std::string& path) -> std::string {
    return path.empty() ? "the path is empty" : "";
  };
  command.add_option("SOURCE", options.source_path, "A local directory")
      ->required()
      ->check(check_not_empty);
  command
      .add_option("DESTINATION", options.destination_path,
                  "The directory that becomes its copy, as a path from the file system's root")
      ->required()
      ->check(check_not_empty);
  add_administrator_options(command, arguments->config_path, options.credential_path);
  command
      .add_option("--sessions", options.session_count,
                  "Parallel sessions (default: a multiple of the shard count, at least 8)")
      ->check(CLI::Range(1U, kMaxSessionCount));
  set_command_action(command, [arguments] { return run_import(*arguments); });
}

}  // namespace epochfs::cli
