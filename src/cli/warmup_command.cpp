#include <fmt/format.h>
#include <unistd.h>

#include <chrono>
#include <memory>

#include "cli/command.h"
#include "config/quantity.h"
#include "mount/warmup.h"

namespace epochfs::cli {
namespace {

// Rewrites one line on a terminal, and otherwise prints a line less often.
class ProgressPrinter {
 public:
  ~ProgressPrinter() {
    if (is_terminal_) {
      std::fputs("\r\033[K", stderr);
    }
  }

  void print_progress(const mount::WarmupProgress& progress) {
    using namespace std::chrono_literals;
    const auto now = std::chrono::steady_clock::now();
    if (now - last_time_ < (is_terminal_ ? 100ms : 2000ms)) {
      return;
    }
    last_time_ = now;
    const std::string text =
        progress.loaded_bytes == 0
            ? fmt::format("Listed {} paths with {}", progress.path_count,
                          config::format_size_bytes(progress.total_bytes))
            : fmt::format("Loaded {} of {} ({}%)", config::format_size_bytes(progress.loaded_bytes),
                          config::format_size_bytes(progress.total_bytes),
                          100 * progress.loaded_bytes / progress.total_bytes);
    fmt::print(stderr, "{}{}{}", is_terminal_ ? "\r" : "", text, is_terminal_ ? "\033[K" : "\n");
  }

 private:
  bool is_terminal_ = isatty(STDERR_FILENO) != 0;
  std::chrono::steady_clock::time_point last_time_ = std::chrono::steady_clock::now();
};

Result<mount::WarmupProgress> warm_up_with_progress(const mount::WarmupOptions& options) {
  ProgressPrinter printer;
  return mount::warm_up_tree(
      options, [&](const mount::WarmupProgress& progress) { printer.print_progress(progress); });
}

Result<void> run_warmup(const mount::WarmupOptions& options) {
  const auto start_time = std::chrono::steady_clock::now();
  ASSIGN_OR_RETURN(const mount::WarmupProgress result, warm_up_with_progress(options));
  const std::chrono::duration<double> duration = std::chrono::steady_clock::now() - start_time;
  fmt::print("Cached {} paths and {} of data in {:.1f} s\n", result.path_count,
             config::format_size_bytes(result.loaded_bytes), duration.count());
  if (result.first_error) {
    return make_error(result.first_error->code, "skipped {} paths; the first: {}",
                      result.skipped_path_count, result.first_error->message);
  }
  return {};
}

}  // namespace

void add_warmup_command(CLI::App& parent) {
  CLI::App* command = parent.add_subcommand(
      "warmup", "Load the metadata and data of a subtree into a mount's cache");
  const auto options = std::make_shared<mount::WarmupOptions>();
  command->add_option("path", options->path, "A directory or file in the mount")
      ->type_name("PATH")
      ->required();
  command->add_flag("--metadata-only", options->is_metadata_only, "Do not load file data");
  set_command_action(*command, [options] { return run_warmup(*options); });
}

}  // namespace epochfs::cli
