#pragma once

#include <filesystem>
#include <functional>
#include <string>

#include "admin/admin_connection.h"
#include "cli/command.h"

namespace epochfs::cli {

// Adds a subcommand that connects to the cluster and runs `action`. It parses --config and
// --credential into the two paths, which `action` must keep alive.
CLI::App& add_admin_subcommand(CLI::App& admin, const std::string& name,
                               const std::string& description, std::filesystem::path& config_path,
                               std::filesystem::path& credential_path,
                               std::function<Result<void>(admin::AdminConnection&)> action);

void add_membership_commands(CLI::App& admin);

}  // namespace epochfs::cli
