#include <fcntl.h>
#include <spdlog/sinks/stdout_color_sinks.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <boost/system/system_error.hpp>
#include <cerrno>
#include <exception>
#include <span>
#include <string>
#include <string_view>
#include <system_error>

#include "cli/command.h"
#include "monitor/log_format.h"
#include "mount/unmount_hook.h"

namespace epochfs::cli {
namespace {

constexpr int kUsageErrorStatus = 2;

// Otherwise a pipe or a data file could get a closed one's number, and would receive the output.
void open_standard_descriptors() {
  for (const int descriptor : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (fcntl(descriptor, F_GETFD) < 0) {
      open("/dev/null", O_RDWR);
    }
  }
}

void configure_logging(CLI::App& app) {
  spdlog::set_default_logger(spdlog::stderr_color_mt("epochfs"));
  const auto set_format = [](const std::string& name) {
    spdlog::set_formatter(monitor::make_log_formatter(name == "json" ? monitor::LogFormat::kJson
                                                                     : monitor::LogFormat::kText));
  };
  set_format("text");
  app.add_option_function<std::string>("--log-format", set_format, "Form of each line of the log")
      ->check(CLI::IsMember({"text", "json"}))
      ->default_str("text")
      ->envname("EPOCHFS_LOG_FORMAT");
  const auto set_level = [](const std::string& level) {
    spdlog::set_level(spdlog::level::from_str(level));
  };
  app.add_option_function<std::string>("--log-level", set_level, "Lowest severity that is logged")
      ->check(CLI::IsMember({"trace", "debug", "info", "warning", "error"}))
      ->default_str("info")
      ->envname("EPOCHFS_LOG_LEVEL");
}

void add_commands(CLI::App& app) {
  add_mount_command(app);
  add_status_command(app);
  add_stats_command(app);
  add_flush_command(app);
  add_suspend_commands(app);
  add_warmup_command(app);
  add_snapshot_command(app);
  add_recover_command(app);
  add_cluster_command(app);
  add_init_command(app);
  add_server_command(app);
  add_edge_command(app);
  add_import_command(app);
  add_fsck_command(app);
  add_bench_command(app);
  add_admin_command(app);
  add_credential_command(app);
  add_restore_command(app);
}

// CLI11 would read "--root=" as true, and take the next argument for the value of "--name=".
void refuse_empty_assignments(std::span<char*> arguments) {
  for (const std::string_view argument : arguments) {
    if (argument == "--") {
      return;
    }
    if (argument.starts_with("--") && argument.find('=') == argument.size() - 1) {
      throw CLI::ValidationError(std::string(argument), "the value is empty");
    }
  }
}

// The libraries throw these for a failure of pthread_create, without naming it.
bool is_thread_start_error(const std::exception& error) {
  const auto* standard_error = dynamic_cast<const std::system_error*>(&error);
  const auto* boost_error = dynamic_cast<const boost::system::system_error*>(&error);
  return (standard_error != nullptr && standard_error->code().value() == EAGAIN) ||
         (boost_error != nullptr && boost_error->code().value() == EAGAIN);
}

int run_program(int argument_count, char** arguments) {
  open_standard_descriptors();
  CLI::App app("A write-back network file system for builds far from their servers.", "epochfs");
  app.set_version_flag("--version", "epochfs " EPOCHFS_VERSION);
  app.require_subcommand(0, 1);
  app.fallthrough();  // Accepts the log options after the subcommand too.
  app.failure_message([](const CLI::App* /*app*/, const CLI::Error& error) {
    return fmt::format("epochfs: {} (see --help)\n", error.what());
  });
  configure_logging(app);
  add_commands(app);
  require_decimal_numbers(app);
  try {
    refuse_empty_assignments({arguments, static_cast<size_t>(argument_count)});
    app.parse(argument_count, arguments);
  } catch (const CLI::RuntimeError& error) {
    return error.get_exit_code();
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? EXIT_SUCCESS : kUsageErrorStatus;
  }
  if (app.get_subcommands().empty()) {
    fmt::print(stderr, "{}", app.help());
    return kUsageErrorStatus;
  }
  return EXIT_SUCCESS;
}

}  // namespace
}  // namespace epochfs::cli

int main(int argument_count, char** arguments) {
  if (argument_count == 1 &&
      std::string_view(arguments[0]) == epochfs::mount::UnmountHook::kProcessName) {
    epochfs::mount::UnmountHook::hold_accounting_file();
  }
  try {
    return epochfs::cli::run_program(argument_count, arguments);
  } catch (const std::exception& error) {
    fmt::print(stderr, "epochfs: {}{}\n", error.what(),
               epochfs::cli::is_thread_start_error(error)
                   ? "; cannot start a thread; raise TasksMax, pids.max or RLIMIT_NPROC"
                   : "");
    return EXIT_FAILURE;
  }
}
