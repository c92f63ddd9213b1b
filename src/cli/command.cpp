#include "cli/command.h"

#include <absl/strings/numbers.h>

#include <cmath>
#include <utility>

#include "config/quantity.h"

namespace epochfs::cli {
namespace {

template <typename Value>
CLI::Option* add_parsed_option(CLI::App& command, const std::string& name, Value& variable,
                               Result<Value> (*parse_value)(std::string_view),
                               const std::string& description) {
  const auto assign_value = [name, &variable, parse_value](const std::string& text) {
    const Result<Value> value = parse_value(text);
    if (!value) {
      throw CLI::ValidationError(name, value.error().message);
    }
    variable = *value;
  };
  return command.add_option_function<std::string>(name, assign_value, description);
}

// This function and the next return the error message, or an empty string.
std::string check_decimal_integer(const std::string& text) {
  uint64_t value = 0;
  return absl::SimpleAtoi(text, &value) && std::to_string(value) == text
             ? ""
             : fmt::format("{:?} is not a decimal integer without a sign or leading zeros", text);
}

std::string check_real_number(const std::string& text) {
  double value = 0;
  return absl::SimpleAtod(text, &value) && std::isfinite(value) && value >= 0
             ? ""
             : fmt::format("{:?} is not a non-negative number", text);
}

}  // namespace

void require_decimal_numbers(CLI::App& command) {
  for (CLI::Option* option : command.get_options()) {
    const std::string type_name = option->get_type_name();
    if (type_name.starts_with("UINT") || type_name.starts_with("INT") || type_name == "ID") {
      option->check(check_decimal_integer);
    } else if (type_name.starts_with("FLOAT")) {
      option->check(check_real_number);
    }
  }
  for (CLI::App* subcommand : command.get_subcommands({})) {
    require_decimal_numbers(*subcommand);
  }
}

void set_command_action(CLI::App& command, std::function<Result<void>()> action) {
  command.callback([action = std::move(action)] {
    if (const Result<void> result = action(); !result) {
      fmt::print(stderr, "epochfs: {}\n", result.error().message);
      throw CLI::RuntimeError(EXIT_FAILURE);
    }
  });
}

CLI::Option* add_size_option(CLI::App& command, const std::string& name, uint64_t& size_bytes,
                             const std::string& description) {
  return add_parsed_option(command, name, size_bytes, config::parse_size_bytes, description)
      ->type_name("SIZE");
}

CLI::Option* add_duration_option(CLI::App& command, const std::string& name, Duration& duration,
                                 const std::string& description) {
  return add_parsed_option(command, name, duration, config::parse_duration, description)
      ->type_name("DURATION");
}

void add_metrics_option(CLI::App& command, std::string& address) {
  command
      .add_option("--metrics", address,
                  "Address of the Prometheus endpoint, or `none` (default: on 127.0.0.1)")
      ->type_name("HOST:PORT");
}

void add_administrator_options(CLI::App& command, std::filesystem::path& config_path,
                               std::filesystem::path& credential_path) {
  command.add_option("--config", config_path, "The cluster file")
      ->type_name("FILE")
      ->envname("EPOCHFS_CONFIG")
      ->required();
  command.add_option("--credential", credential_path, "A client credential issued with --root")
      ->type_name("FILE")
      ->envname("EPOCHFS_CREDENTIAL")
      ->required();
}

}  // namespace epochfs::cli
