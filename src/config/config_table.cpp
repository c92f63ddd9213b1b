#include "config/config_table.h"

#include <fmt/format.h>
#include <toml++/toml.h>

#include <algorithm>
#include <sstream>

#include "base/whole_file.h"

namespace epochfs::config {
namespace {

// Each dot of a key nests a table, and the TOML library recurses once per level without a limit.
// Dots are counted anywhere, because only a parser could tell those of keys from others.
constexpr int64_t kMaxDotCount = 10'000;

bool contains_table(const toml::node& node) {
  return node.is_table() ||
         (node.is_array() && std::ranges::any_of(*node.as_array(), contains_table));
}

// The content of tables is omitted, because its text grows with the square of the nesting depth.
std::string format_node(const toml::node& node) {
  if (contains_table(node)) {
    return node.is_table() ? "{...}" : "[...]";
  }
  std::ostringstream stream;
  stream << toml::toml_formatter(node, toml::format_flags::allow_unicode_strings);
  std::string text = stream.str();
  std::ranges::replace(text, '\n', ' ');
  return text;
}

// `line_number` counts from 1. A long line is cut.
std::string_view get_line(std::string_view text, size_t line_number) {
  constexpr size_t kMaxLineBytes = 160;
  for (; line_number > 1; --line_number) {
    text.remove_prefix(text.find('\n') + 1);
  }
  return text.substr(0, std::min(text.find('\n'), kMaxLineBytes));
}

}  // namespace

struct ConfigTable::State {
  std::string path;
  std::shared_ptr<const toml::table> root;  // Owns `table`.
  const toml::table* table;
  std::string key_prefix;
};

Result<ConfigTable> ConfigTable::load(const std::filesystem::path& path) {
  ASSIGN_OR_RETURN(const std::string text, read_whole_file(path));
  return parse(text, path);
}

Result<ConfigTable> ConfigTable::parse(std::string_view text, const std::filesystem::path& path) {
  if (const int64_t dot_count = std::ranges::count(text, '.'); dot_count > kMaxDotCount) {
    return make_error(
        std::errc::invalid_argument,
        "{}: keys may be nested too deeply: the file has {} dots, and the limit is {}",
        path.string(), dot_count, kMaxDotCount);
  }
  try {
    const auto root = std::make_shared<const toml::table>(toml::parse(text));
    return ConfigTable(std::make_shared<const State>(State{path.string(), root, root.get(), ""}));
  } catch (const toml::parse_error& error) {
    return make_error(std::errc::invalid_argument,
                      "{}:{}:{}: not valid TOML in UTF-8: {}; the line is {:?}", path.string(),
                      error.source().begin.line, error.source().begin.column, error.description(),
                      get_line(text, error.source().begin.line));
  }
}

Result<void> ConfigTable::check_keys(std::initializer_list<std::string_view> valid_keys) const {
  for (const auto& [key, value] : *state_->table) {
    if (std::ranges::find(valid_keys, key.str()) == valid_keys.end()) {
      return make_value_error(
          key.str(), fmt::format("unknown key; expected one of {}", fmt::join(valid_keys, ", ")));
    }
  }
  return {};
}

Result<void> ConfigTable::check_format_version(uint64_t supported_version) const {
  if (!get_integer("format_version", supported_version, supported_version, supported_version)) {
    return make_value_error(
        "format_version",
        fmt::format("this release supports only the integer {}", supported_version));
  }
  return {};
}

Result<uint64_t> ConfigTable::get_integer(std::string_view key, uint64_t minimum, uint64_t maximum,
                                          std::optional<uint64_t> default_value) const {
  if (default_value && !state_->table->contains(key)) {
    return *default_value;
  }
  const std::optional<int64_t> value = (*state_->table)[key].value_exact<int64_t>();
  if (!value || std::cmp_less(*value, minimum) || std::cmp_greater(*value, maximum)) {
    return make_value_error(key,
                            fmt::format("expected an integer from {} to {}", minimum, maximum));
  }
  return *value;
}

Result<bool> ConfigTable::get_boolean(std::string_view key) const {
  const std::optional<bool> value = (*state_->table)[key].value_exact<bool>();
  if (!value && state_->table->contains(key)) {
    return make_value_error(key, "expected true or false");
  }
  return value.value_or(false);
}

Result<std::string> ConfigTable::get_string(std::string_view key,
                                            std::optional<std::string_view> default_value) const {
  if (default_value && !state_->table->contains(key)) {
    return std::string(*default_value);
  }
  const std::optional<std::string> value = (*state_->table)[key].value_exact<std::string>();
  if (!value) {
    return make_value_error(key, "expected a quoted string");
  }
  return *value;
}

Result<std::vector<std::string>> ConfigTable::get_strings(std::string_view key) const {
  std::vector<std::string> strings;
  if (!state_->table->contains(key)) {
    return strings;
  }
  const toml::array* array = (*state_->table)[key].as_array();
  if (array == nullptr || !std::ranges::all_of(*array, &toml::node::is_string)) {
    return make_value_error(key, "expected an array of quoted strings");
  }
  for (const toml::node& element : *array) {
    strings.push_back(element.as_string()->get());
  }
  return strings;
}

Result<std::vector<ConfigTable>> ConfigTable::get_tables(std::string_view key) const {
  std::vector<ConfigTable> tables;
  if (!state_->table->contains(key)) {
    return tables;
  }
  const toml::array* array = (*state_->table)[key].as_array();
  if (array == nullptr || !std::ranges::all_of(*array, &toml::node::is_table)) {
    return make_value_error(key, fmt::format("expected tables that each start with [[{}]]", key));
  }
  for (const toml::node& element : *array) {
    tables.push_back(ConfigTable(std::make_shared<const State>(
        State{state_->path, state_->root, element.as_table(),
              fmt::format("{}{}[{}].", state_->key_prefix, key, tables.size())})));
  }
  return tables;
}

tl::unexpected<Error> ConfigTable::make_value_error(std::string_view key,
                                                    std::string_view problem) const {
  const toml::node* node = state_->table->get(key);
  if (node == nullptr) {
    return make_error(std::errc::invalid_argument, "{}: {}{} is missing: {}", state_->path,
                      state_->key_prefix, key, problem);
  }
  return make_error(std::errc::invalid_argument, "{}:{}: {}{} = {}: {}", state_->path,
                    node->source().begin.line, state_->key_prefix, key, format_node(*node),
                    problem);
}

std::string quote_toml_string(std::string_view text) {
  return format_node(toml::value<std::string>(text));
}

}  // namespace epochfs::config
