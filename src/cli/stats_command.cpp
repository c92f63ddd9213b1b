#include <array>
#include <chrono>
#include <cstdio>
#include <memory>
#include <thread>

#include "cli/command.h"
#include "config/quantity.h"
#include "mount/control_socket.h"
#include "mount/path_status.h"

namespace epochfs::cli {
namespace {

using Clock = std::chrono::steady_clock;

constexpr uint64_t kRowsPerHeader = 20;

struct StatsArguments {
  std::filesystem::path path;
  Duration interval = std::chrono::seconds(1);
  uint64_t row_count = 0;
  bool is_json = false;
};

struct Sample {
  Clock::time_point time;
  nlohmann::json metrics;

  [[nodiscard]] double get_value(const char* name) const { return metrics.value(name, 0.0); }
};

struct Interval {
  // A counter of a session restarts with the next session.
  [[nodiscard]] double get_rate(const char* name) const {
    const double increase = end.get_value(name) - start.get_value(name);
    return (increase < 0 ? end.get_value(name) : increase) /
           std::chrono::duration<double>(end.time - start.time).count();
  }

  const Sample& start;
  const Sample& end;
};

enum class ColumnKind : uint8_t { kLevel, kRate, kHitPercentage };

struct Column {
  const char* title;
  const char* json_key;
  ColumnKind kind;
  const char* metric_name;
  bool is_size = false;
};

constexpr std::array<Column, 10> kColumns{{
    {"calls/s", "calls_per_s", ColumnKind::kRate, "mount_operations_total"},
    {"hits %", "cache_hit_percent", ColumnKind::kHitPercentage, "mount_cache_misses_total"},
    {"waiting", "waiting_calls", ColumnKind::kLevel, "mount_waiting_operations"},
    {"changes/s", "accepted_per_s", ColumnKind::kRate, "mount_accepted_mutations_total"},
    {"commits/s", "committed_per_s", ColumnKind::kRate, "mount_committed_mutations_total"},
    {"unsaved", "unsaved_mutations", ColumnKind::kLevel, "mount_unsaved_mutations"},
    {"backlog", "backlog_bytes", ColumnKind::kLevel, "mount_backlog_bytes", true},
    {"recalls/s", "recalls_per_s", ColumnKind::kRate, "mount_recalls_total"},
    {"WAN out/s", "wan_sent_bytes_per_s", ColumnKind::kRate, "mount_wan_sent_bytes_total", true},
    {"WAN in/s", "wan_received_bytes_per_s", ColumnKind::kRate, "mount_wan_received_bytes_total",
     true},
}};

// An interval without calls has no hit percentage.
std::optional<double> get_column_value(const Column& column, const Interval& interval) {
  if (column.kind == ColumnKind::kLevel) {
    return interval.end.get_value(column.metric_name);
  }
  const double rate = interval.get_rate(column.metric_name);
  if (column.kind == ColumnKind::kRate) {
    return rate;
  }
  const double call_rate = interval.get_rate("mount_operations_total");
  return call_rate == 0 ? std::nullopt : std::optional(100 * (1 - (rate / call_rate)));
}

std::string format_cell(const Column& column, std::optional<double> value) {
  if (!value) {
    return "-";
  }
  if (column.is_size) {
    return config::format_size_bytes(static_cast<uint64_t>(*value));
  }
  return fmt::format("{:.{}f}", *value, column.kind == ColumnKind::kHitPercentage ? 1 : 0);
}

void print_table_row(const Interval& interval, bool includes_header) {
  std::string header;
  std::string row;
  for (const Column& column : kColumns) {
    header += fmt::format(" {:>9}", column.title);
    row += fmt::format(" {:>9}", format_cell(column, get_column_value(column, interval)));
  }
  fmt::print("{}{}\n", includes_header ? header + '\n' : "", row);
}

void print_json_row(const Interval& interval) {
  nlohmann::json row;
  for (const Column& column : kColumns) {
    const std::optional<double> value = get_column_value(column, interval);
    row[column.json_key] = value ? nlohmann::json(*value) : nlohmann::json();
  }
  fmt::print("{}\n", row.dump());
}

Result<Sample> take_sample(const system::MountEntry& mount) {
  ASSIGN_OR_RETURN(nlohmann::json metrics, mount::send_control_request(mount, "metrics"));
  return Sample{Clock::now(), std::move(metrics)};
}

Result<void> print_statistics(const StatsArguments& arguments) {
  if (arguments.interval <= Duration::zero()) {
    return make_error(std::errc::invalid_argument, "--interval must be positive");
  }
  ASSIGN_OR_RETURN(const mount::PathStatus status, mount::query_path_status(arguments.path));
  RETURN_IF_ERROR(status.resolution);
  const system::MountEntry& mount = status.mount;
  ASSIGN_OR_RETURN(Sample start, take_sample(mount));
  for (uint64_t index = 0; arguments.row_count == 0 || index < arguments.row_count; ++index) {
    std::this_thread::sleep_until(start.time + arguments.interval);
    ASSIGN_OR_RETURN(Sample end, take_sample(mount));
    if (arguments.is_json) {
      print_json_row({start, end});
    } else {
      print_table_row({start, end}, index % kRowsPerHeader == 0);
    }
    if (std::fflush(stdout) != 0) {
      return make_system_error("cannot write to standard output");
    }
    start = std::move(end);
  }
  return {};
}

}  // namespace

void add_stats_command(CLI::App& parent) {
  CLI::App& command = *parent.add_subcommand(
      "stats", "Show a mount's calls, cache hits, backlog, recalls and WAN traffic, live");
  const auto arguments = std::make_shared<StatsArguments>();
  command.add_option("path", arguments->path, "A path in the mount")->type_name("PATH")->required();
  add_duration_option(command, "--interval", arguments->interval, "Time between rows")
      ->default_str("1s");
  command.add_option("--count", arguments->row_count, "Stop after this many rows (default: never)");
  command.add_flag("--json", arguments->is_json, "Print one JSON object per row");
  set_command_action(command, [arguments] { return print_statistics(*arguments); });
}

}  // namespace epochfs::cli
