#include "system/cpu_load.h"

#include <sys/sysinfo.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <ctime>
#include <fstream>
#include <sstream>
#include <string>
#include <utility>

namespace epochfs::system {

std::optional<Duration> parse_idle_time(std::istream& text, const std::vector<int>& cpu_indexes) {
  constexpr std::string_view kPrefix = "cpu";
  int64_t tick_count = 0;
  size_t cpu_count = 0;
  for (std::string line; std::getline(text, line) && line.starts_with(kPrefix);) {
    // The index, and the ticks of user mode, nice, system mode, idle and iowait.
    std::array<int64_t, 6> fields{};
    std::istringstream stream(line.substr(kPrefix.size()));
    for (int64_t& field : fields) {
      stream >> field;
    }
    if (!line.starts_with("cpu ") && std::ranges::binary_search(cpu_indexes, fields[0])) {
      tick_count += fields[4] + fields[5];
      ++cpu_count;
    }
  }
  if (cpu_count != cpu_indexes.size()) {
    return std::nullopt;
  }
  return Duration(std::chrono::seconds(1)) / sysconf(_SC_CLK_TCK) * tick_count;
}

bool is_overloaded() {
  constexpr double kMaxThreadsPerCpu = 2.5;
  double load_average = 0;
  return getloadavg(&load_average, 1) == 1 && load_average > kMaxThreadsPerCpu * get_nprocs_conf();
}

LoadMeter::LoadMeter(std::vector<int> cpu_indexes) : cpu_indexes_(std::move(cpu_indexes)) {
  measure_load();
}

double LoadMeter::measure_load() {
  std::ifstream file("/proc/stat");
  const std::optional<Duration> idle_time = parse_idle_time(file, cpu_indexes_);
  if (!idle_time) {
    return 0;
  }
  timespec own_time{};
  clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &own_time);
  const Duration unused_time =
      *idle_time + std::chrono::seconds(own_time.tv_sec) + Duration(own_time.tv_nsec);
  const auto now = std::chrono::steady_clock::now();
  const std::chrono::duration<double> interval = now - std::exchange(sample_time_, now);
  return 1 - ((unused_time - std::exchange(unused_time_, unused_time)) / interval /
              static_cast<double>(cpu_indexes_.size()));
}

}  // namespace epochfs::system
