#pragma once

#include <cstdint>
#include <filesystem>
#include <initializer_list>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"

namespace epochfs::config {

// A table of a TOML file. Every error names the file, the line, the key and its value. A getter
// without a default fails if its key is absent.
class ConfigTable {
 public:
  // Returns the top-level table.
  [[nodiscard]] static Result<ConfigTable> load(const std::filesystem::path& path);
  [[nodiscard]] static Result<ConfigTable> parse(std::string_view text,
                                                 const std::filesystem::path& path);

  // Fails if the table has any other key.
  [[nodiscard]] Result<void> check_keys(std::initializer_list<std::string_view> valid_keys) const;
  // Fails if key format_version is present with another value.
  [[nodiscard]] Result<void> check_format_version(uint64_t supported_version) const;

  [[nodiscard]] Result<uint64_t> get_integer(std::string_view key, uint64_t minimum,
                                             uint64_t maximum,
                                             std::optional<uint64_t> default_value = {}) const;
  [[nodiscard]] Result<std::string> get_string(
      std::string_view key, std::optional<std::string_view> default_value = {}) const;
  // Returns false if the key is absent.
  [[nodiscard]] Result<bool> get_boolean(std::string_view key) const;
  // These two return an empty list if the key is absent.
  [[nodiscard]] Result<std::vector<std::string>> get_strings(std::string_view key) const;
  [[nodiscard]] Result<std::vector<ConfigTable>> get_tables(std::string_view key) const;

  // Applies a parser of config/quantity.h to a string.
  template <typename Value>
  [[nodiscard]] Result<Value> get_quantity(
      std::string_view key, Result<Value> (*parse_value)(std::string_view),
      std::optional<std::string_view> default_value = {}) const {
    ASSIGN_OR_RETURN(const std::string text, get_string(key, default_value));
    Result<Value> value = parse_value(text);
    if (!value) {
      return make_value_error(key, value.error().message);
    }
    return value;
  }

  [[nodiscard]] tl::unexpected<Error> make_value_error(std::string_view key,
                                                       std::string_view problem) const;

 private:
  struct State;

  explicit ConfigTable(std::shared_ptr<const State> state) : state_(std::move(state)) {}

  std::shared_ptr<const State> state_;
};

// Returns `text` as a quoted TOML string.
[[nodiscard]] std::string quote_toml_string(std::string_view text);

}  // namespace epochfs::config
