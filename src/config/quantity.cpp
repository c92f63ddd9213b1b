#include "config/quantity.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <cmath>
#include <limits>
#include <span>
#include <vector>

namespace epochfs::config {
namespace {

struct Unit {
  std::string_view suffix;
  uint64_t factor;
};

constexpr uint64_t kTiB = 1024 * kGiB;
constexpr uint64_t kThousand = 1000;
constexpr uint64_t kMillion = kThousand * kThousand;
constexpr uint64_t kBillion = kThousand * kMillion;

constexpr auto kSizeUnits = std::to_array<Unit>({{"B", 1},
                                                 {"KiB", kKiB},
                                                 {"MiB", kMiB},
                                                 {"GiB", kGiB},
                                                 {"TiB", kTiB},
                                                 {"K", kKiB},
                                                 {"M", kMiB},
                                                 {"G", kGiB},
                                                 {"T", kTiB},
                                                 {"kB", kThousand},
                                                 {"MB", kMillion},
                                                 {"GB", kBillion},
                                                 {"TB", 1000 * kBillion},
                                                 {"", 1}});
constexpr auto kDurationUnits = std::to_array<Unit>({{"ns", 1},
                                                     {"us", kThousand},
                                                     {"ms", kMillion},
                                                     {"s", kBillion},
                                                     {"min", 60 * kBillion},
                                                     {"h", 3600 * kBillion}});
constexpr auto kRateUnits =
    std::to_array<Unit>({{"bit", 1}, {"kbit", kThousand}, {"Mbit", kMillion}, {"Gbit", kBillion}});

std::string join_suffixes(std::span<const Unit> units) {
  std::vector<std::string_view> suffixes;
  for (const Unit& unit : units) {
    if (!unit.suffix.empty()) {
      suffixes.push_back(unit.suffix);
    }
  }
  return fmt::to_string(fmt::join(suffixes, ", "));
}

// The result fits in int64_t.
Result<uint64_t> parse_quantity(std::string_view text, std::string_view quantity_name,
                                std::span<const Unit> units) {
  if (text == "0") {
    return 0;
  }
  const std::string_view digits = text.substr(0, text.find_first_not_of("0123456789."));
  std::string_view suffix = text.substr(digits.size());
  if (suffix.starts_with(' ')) {
    suffix.remove_prefix(1);
  }
  const auto unit = std::ranges::find(units, suffix, &Unit::suffix);
  double number = 0;
  const auto [end, error] = std::from_chars(digits.begin(), digits.end(), number);
  if (error != std::errc() || end != digits.end() || unit == units.end()) {
    return make_error(std::errc::invalid_argument,
                      "{:?} is not a {}: expected a non-negative number followed by one of {}",
                      text, quantity_name, join_suffixes(units));
  }
  const double value = std::round(number * static_cast<double>(unit->factor));
  if (value >= static_cast<double>(std::numeric_limits<int64_t>::max())) {
    return make_error(std::errc::result_out_of_range, "{} {:?} is too large", quantity_name, text);
  }
  if (value == 0 && number != 0) {
    return make_error(std::errc::result_out_of_range, "{} {:?} rounds to 0", quantity_name, text);
  }
  return static_cast<uint64_t>(value);
}

}  // namespace

Result<uint64_t> parse_size_bytes(std::string_view text) {
  return parse_quantity(text, "size", kSizeUnits);
}

Result<Duration> parse_duration(std::string_view text) {
  ASSIGN_OR_RETURN(const uint64_t nanoseconds, parse_quantity(text, "duration", kDurationUnits));
  return Duration(nanoseconds);
}

Result<std::vector<Duration>> parse_duration_list(std::string_view text) {
  std::vector<Duration> durations;
  for (size_t offset = 0; offset <= text.size();) {
    const size_t end_offset = std::min(text.find(',', offset), text.size());
    ASSIGN_OR_RETURN(durations.emplace_back(),
                     parse_duration(text.substr(offset, end_offset - offset)));
    offset = end_offset + 1;
  }
  return durations;
}

Result<uint64_t> parse_bits_per_second(std::string_view text) {
  return parse_quantity(text, "rate", kRateUnits);
}

std::string format_size_bytes(uint64_t size_bytes) {
  for (const Unit& unit : {Unit{"TiB", kTiB}, {"GiB", kGiB}, {"MiB", kMiB}, {"KiB", kKiB}}) {
    if (size_bytes >= unit.factor) {
      return fmt::format("{:.1f} {}",
                         static_cast<double>(size_bytes) / static_cast<double>(unit.factor),
                         unit.suffix);
    }
  }
  return fmt::format("{} B", size_bytes);
}

}  // namespace epochfs::config
