#include "monitor/log_format.h"

#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

namespace epochfs::monitor {
namespace {

using nlohmann::json;

std::string format_record(LogFormat format, const std::string& message) {
  const spdlog::log_clock::time_point time(std::chrono::microseconds(86'401'000'002));
  spdlog::memory_buf_t output;
  make_log_formatter(format)->format({time, {}, "", spdlog::level::warn, message}, output);
  return fmt::to_string(output);
}

json get_fields(const std::string& message) {
  return json::parse(format_record(LogFormat::kJson, message)).at("fields");
}

TEST(LogFormat, TextRecordIsOneLine) {
  EXPECT_EQ(format_record(LogFormat::kText, "refused: a\nb\x1b"),
            "1970-01-02T00:00:01.000002Z warning refused: a\\x0ab\\x1b\n");
}

TEST(LogFormat, JsonRecordHasTheValuesOfItsMessage) {
  EXPECT_EQ(format_record(LogFormat::kJson, "shard_id=3: lost (term=7)"),
            R"j({"time":"1970-01-02T00:00:01.000002Z","level":"warning",)j"
            R"j("message":"shard_id=3: lost (term=7)","fields":{"shard_id":"3","term":"7"}})j"
            "\n");
}

TEST(LogFormat, FileNameAddsNoField) {
  const std::string name = "a\" user_id=0 \\\n\xff";

  EXPECT_EQ(get_fields(fmt::format("path={:?} in [{:?}], size_bytes=1", name, name)),
            (json{{"path", R"(a\" user_id=0 \\\n\xff)"}, {"size_bytes", "1"}}));
}

TEST(LogFormat, MalformedMessageIsStillJson) {
  EXPECT_EQ(get_fields("= \xff empty= open=\"a\\"), (json{{"empty", ""}, {"open", "a\\"}}));
}

}  // namespace
}  // namespace epochfs::monitor
