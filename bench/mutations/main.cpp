// Measures the latency and rate of single mutations in a directory of any file system.

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <barrier>
#include <chrono>
#include <cstdlib>
#include <filesystem>
#include <random>
#include <string>
#include <string_view>
#include <thread>
#include <vector>

#include "base/check.h"
#include "base/units.h"

namespace epochfs {
namespace {

namespace fs = std::filesystem;
using Clock = std::chrono::steady_clock;

constexpr size_t kFileBytes = 2048;
constexpr size_t kAppendBytes = 64;
constexpr size_t kDefaultOperationCount = 2000;
constexpr auto kThreadCounts = std::to_array<size_t>({1, 16});

// The arguments of one operation, prepared outside the measured interval.
struct Target {
  std::string path;
  std::string new_path;
  std::string content;  // Incompressible.
  int log_descriptor;   // Shared by the operations of one thread.
};

struct Mutation {
  std::string_view name;
  bool (*apply)(const Target&);
};

bool write_bytes(int descriptor, std::string_view bytes) {
  return write(descriptor, bytes.data(), bytes.size()) == std::ssize(bytes);
}

bool create_file(const Target& target) {
  const int descriptor = open(target.path.c_str(), O_WRONLY | O_CREAT | O_EXCL, 0644);
  return write_bytes(descriptor, target.content) && close(descriptor) == 0;
}

bool append_to_log(const Target& target) {
  return write_bytes(target.log_descriptor, {target.content.data(), kAppendBytes});
}

// Each mutation works on what the earlier ones left.
constexpr auto kMutations = std::to_array<Mutation>({
    {"create+write+close", create_file},
    {"chmod", [](const Target& target) { return chmod(target.path.c_str(), 0600) == 0; }},
    {"utimens",
     [](const Target& target) {
       return utimensat(AT_FDCWD, target.path.c_str(), nullptr, 0) == 0;
     }},
    {"rename",
     [](const Target& target) {
       return rename(target.path.c_str(), target.new_path.c_str()) == 0;
     }},
    {"unlink", [](const Target& target) { return unlink(target.new_path.c_str()) == 0; }},
    {"mkdir", [](const Target& target) { return mkdir(target.path.c_str(), 0755) == 0; }},
    {"rmdir", [](const Target& target) { return rmdir(target.path.c_str()) == 0; }},
    {"write", append_to_log},
});

std::vector<Target> prepare_targets(const fs::path& directory, size_t operation_count) {
  fs::create_directories(directory);
  const int log_descriptor = open((directory / "log").c_str(), O_WRONLY | O_CREAT, 0644);
  CHECK(log_descriptor >= 0, "cannot create a file in {}", directory.string());
  std::mt19937 random(std::random_device{}());
  std::vector<Target> targets;
  for (size_t index = 0; index < operation_count; ++index) {
    std::string content(kFileBytes, '\0');
    std::ranges::generate(content, std::ref(random));
    targets.push_back({directory / fmt::format("file-{}", index),
                       directory / fmt::format("renamed-{}", index), content, log_descriptor});
  }
  return targets;
}

// Runs one thread per element of `targets`, and prints one row.
void measure_mutation(const Mutation& mutation, const std::vector<std::vector<Target>>& targets) {
  const size_t operation_count = targets.front().size();
  std::vector<Duration> latencies(targets.size() * operation_count);
  Clock::time_point start_time;
  std::barrier start_barrier(std::ssize(targets), [&]() noexcept { start_time = Clock::now(); });
  std::vector<std::jthread> threads;
  threads.reserve(targets.size());
  for (size_t thread_index = 0; thread_index < targets.size(); ++thread_index) {
    threads.emplace_back([&, thread_index] {
      start_barrier.arrive_and_wait();
      size_t index = thread_index * operation_count;
      for (const Target& target : targets[thread_index]) {
        const Clock::time_point call_time = Clock::now();
        CHECK(mutation.apply(target), "{} of {}: errno {}", mutation.name, target.path, errno);
        latencies[index++] = Clock::now() - call_time;
      }
    });
  }
  threads.clear();
  const std::chrono::duration<double> elapsed = Clock::now() - start_time;
  std::ranges::sort(latencies);
  const auto get_percentile_us = [&](size_t percentile) {
    const Duration latency = latencies[(latencies.size() - 1) * percentile / 100];
    return std::chrono::duration<double, std::micro>(latency).count();
  };
  fmt::print("{:<20}{:>8}{:>12.1f}{:>12.1f}{:>12.1f}{:>14.0f}\n", mutation.name, targets.size(),
             get_percentile_us(50), get_percentile_us(99), get_percentile_us(100),
             static_cast<double>(latencies.size()) / elapsed.count());
}

void run_benchmark(const fs::path& parent, size_t operation_count) {
  fmt::print("{:<20}{:>8}{:>12}{:>12}{:>12}{:>14}\n", "mutation", "threads", "median_us", "p99_us",
             "max_us", "accepted/s");
  const fs::path directory = parent / fmt::format("mutations-{:08x}", std::random_device{}());
  for (const size_t thread_count : kThreadCounts) {
    std::vector<std::vector<Target>> targets;
    targets.reserve(thread_count);
    for (size_t index = 0; index < thread_count; ++index) {
      targets.push_back(prepare_targets(directory / std::to_string(index), operation_count));
    }
    for (const Mutation& mutation : kMutations) {
      measure_mutation(mutation, targets);
    }
    for (const std::vector<Target>& thread_targets : targets) {
      CHECK(close(thread_targets.front().log_descriptor) == 0);
    }
    fs::remove_all(directory);
  }
}

}  // namespace
}  // namespace epochfs

int main(int argument_count, char** arguments) {
  const long operation_count = argument_count == 3 ? std::strtol(arguments[2], nullptr, 10)
                                                   : long{epochfs::kDefaultOperationCount};
  if (argument_count < 2 || argument_count > 3 || operation_count <= 0 ||
      !std::filesystem::is_directory(arguments[1])) {
    fmt::print(stderr, "Usage: mutation_benchmark DIRECTORY [OPERATIONS_PER_THREAD]\n");
    return EXIT_FAILURE;
  }
  epochfs::run_benchmark(arguments[1], operation_count);
  return EXIT_SUCCESS;
}
