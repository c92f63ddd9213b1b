#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "base/units.h"

namespace epochfs::config {

// Each parser takes a non-negative decimal number, such as 4 or 1.5, followed by a unit. Zero needs
// no unit. The error message quotes `text` and lists the valid units.

// Units: none or B; KiB, MiB, GiB, TiB, or just K, M, G, T; and the decimal kB, MB, GB, TB.
[[nodiscard]] Result<uint64_t> parse_size_bytes(std::string_view text);
// Units: ns, us, ms, s, min, h.
[[nodiscard]] Result<Duration> parse_duration(std::string_view text);
// One or more durations, separated by commas.
[[nodiscard]] Result<std::vector<Duration>> parse_duration_list(std::string_view text);
// Units: bit, kbit, Mbit, Gbit, each per second.
[[nodiscard]] Result<uint64_t> parse_bits_per_second(std::string_view text);

// Rounds for display, as in "1.5 GiB".
[[nodiscard]] std::string format_size_bytes(uint64_t size_bytes);

}  // namespace epochfs::config
