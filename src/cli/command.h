#pragma once

#include <CLI/CLI.hpp>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <string>

#include "base/result.h"
#include "base/units.h"

namespace epochfs::cli {

// Each subcommand has one file, NAME_command.cpp, that defines its function below. The function
// adds the subcommand to `parent`, binds the options to variables that the action shares, and calls
// set_command_action.
void add_admin_command(CLI::App& parent);
void add_bench_command(CLI::App& parent);
void add_cluster_command(CLI::App& parent);
void add_credential_command(CLI::App& parent);
void add_restore_command(CLI::App& parent);
void add_edge_command(CLI::App& parent);
void add_flush_command(CLI::App& parent);
void add_suspend_commands(CLI::App& parent);
void add_fsck_command(CLI::App& parent);
void add_import_command(CLI::App& parent);
void add_init_command(CLI::App& parent);
void add_mount_command(CLI::App& parent);
void add_recover_command(CLI::App& parent);
void add_server_command(CLI::App& parent);
void add_clone_command(CLI::App& parent);
void add_remove_command(CLI::App& parent);
void add_snapshot_command(CLI::App& parent);
void add_stats_command(CLI::App& parent);
void add_status_command(CLI::App& parent);
void add_warmup_command(CLI::App& parent);

// Makes each numeric option of `command` and its subcommands refuse what CLI11 would read as 0, as
// octal or hexadecimal, or modulo 2^64. Call it once all options are added.
void require_decimal_numbers(CLI::App& command);

// Runs `action` if `command` is selected, once the whole command line is parsed. If it fails, the
// program prints the error message as one line and exits with status 1.
void set_command_action(CLI::App& command, std::function<Result<void>()> action);

// Each adds an option whose value has a unit (see config/quantity.h). The variable must outlive the
// parsing, and keeps its value if the option is absent.
CLI::Option* add_size_option(CLI::App& command, const std::string& name, uint64_t& size_bytes,
                             const std::string& description);
CLI::Option* add_duration_option(CLI::App& command, const std::string& name, Duration& duration,
                                 const std::string& description);

// Adds --metrics, whose value is MetricsServerOptions::address.
void add_metrics_option(CLI::App& command, std::string& address);

// Adds --config and --credential, which name a cluster and a credential that may act as root.
void add_administrator_options(CLI::App& command, std::filesystem::path& config_path,
                               std::filesystem::path& credential_path);

}  // namespace epochfs::cli
