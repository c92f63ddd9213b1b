#include "monitor/log_format.h"

#include <absl/strings/ascii.h>
#include <fmt/chrono.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <string>

namespace epochfs::monitor {
namespace {

using Json = nlohmann::ordered_json;

std::string format_time(spdlog::log_clock::time_point time) {
  const auto seconds = std::chrono::floor<std::chrono::seconds>(time);
  return fmt::format("{:%FT%T}.{:06}Z", fmt::gmtime(spdlog::log_clock::to_time_t(seconds)),
                     std::chrono::floor<std::chrono::microseconds>(time - seconds).count());
}

std::string escape_control_characters(std::string_view text) {
  std::string escaped;
  for (const unsigned char character : text) {
    escaped += absl::ascii_iscntrl(character) ? fmt::format("\\x{:02x}", character)
                                              : std::string(1, static_cast<char>(character));
  }
  return escaped;
}

// Removes a quoted string or a word from the front of `text`, and returns it without the quotes.
// A quoted string keeps its escapes, because JSON cannot hold arbitrary bytes.
std::string_view take_token(std::string_view& text, std::string_view delimiters) {
  const bool is_quoted = text.starts_with('"');
  size_t end_index = is_quoted ? 1 : text.find_first_of(delimiters);
  while (is_quoted && end_index < text.size() && text[end_index] != '"') {
    end_index += text[end_index] == '\\' ? 2 : 1;
  }
  const std::string_view token = text.substr(0, end_index).substr(is_quoted ? 1 : 0);
  text.remove_prefix(std::min(text.size(), token.size() + (is_quoted ? 2 : 0)));
  return token;
}

// All values are strings, because many readers round the 64-bit ids as numbers.
Json parse_fields(std::string_view message) {
  Json fields = Json::object();
  while (!message.empty()) {
    const std::string_view key = take_token(message, "=\" ([");
    if (!key.empty() && message.starts_with('=')) {
      message.remove_prefix(1);
      const bool is_quoted = message.starts_with('"');
      std::string_view value = take_token(message, " ,;)");
      value.remove_suffix(!is_quoted && value.ends_with(':') ? 1 : 0);
      fields.emplace(std::string(key), value);
    } else if (!message.empty() && !message.starts_with('"')) {
      message.remove_prefix(1);
    }
  }
  return fields;
}

class LogFormatter final : public spdlog::formatter {
 public:
  explicit LogFormatter(LogFormat format) : format_(format) {}

  void format(const spdlog::details::log_msg& record, spdlog::memory_buf_t& output) override {
    const std::string time = format_time(record.time);
    const std::string level = fmt::to_string(spdlog::level::to_string_view(record.level));
    const std::string_view message(record.payload.data(), record.payload.size());
    if (format_ == LogFormat::kJson) {
      const Json object{{"time", time},
                        {"level", level},
                        {"message", message},
                        {"fields", parse_fields(message)}};
      output.append(object.dump(-1, ' ', false, Json::error_handler_t::replace));
    } else {
      record.color_range_start = time.size() + 1;
      record.color_range_end = record.color_range_start + level.size();
      output.append(fmt::format("{} {} {}", time, level, escape_control_characters(message)));
    }
    output.push_back('\n');
  }

  [[nodiscard]] std::unique_ptr<formatter> clone() const override {
    return make_log_formatter(format_);
  }

 private:
  LogFormat format_;
};

}  // namespace

std::unique_ptr<spdlog::formatter> make_log_formatter(LogFormat format) {
  return std::make_unique<LogFormatter>(format);
}

}  // namespace epochfs::monitor
