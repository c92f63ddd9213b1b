// Measures the latency of one small append and sync, for a plain file and for the append log.

#include <fcntl.h>
#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <chrono>

#include "storage/file.h"
#include "storage/file_append_log.h"
#include "support/simulated_world.h"

namespace epochfs::storage {
namespace {

void measure_latency(std::string_view name, uint64_t sync_count, const Task& append_and_sync) {
  std::vector<std::chrono::microseconds> latencies;
  std::chrono::microseconds total{};
  for (uint64_t count = 0; count < sync_count; ++count) {
    const auto start_time = std::chrono::steady_clock::now();
    append_and_sync();
    total += latencies.emplace_back(std::chrono::duration_cast<std::chrono::microseconds>(
        std::chrono::steady_clock::now() - start_time));
  }
  std::ranges::sort(latencies);
  fmt::print("| {} | {} | {} | {} |\n", name, latencies[sync_count / 2].count(),
             total.count() / sync_count, latencies[sync_count * 99 / 100].count());
}

void run_benchmark(const std::filesystem::path& directory, uint64_t record_bytes) {
  const std::string record(record_bytes, 'x');
  const uint64_t syncs_per_segment = FileAppendLogOptions().segment_bytes / record_bytes;
  SimulatedWorld world(1);  // Only runs the tasks of the log.
  get_or_abort(create_file_append_log(directory));
  const std::unique_ptr<AppendLog> log = get_or_abort(open_file_append_log(
      world.add_process({.address = "bench:1"}), directory, {.is_sync_inline = true}));
  log->replay_records([](AppendLog::Position, std::string_view) {});
  const File file = get_or_abort(File::open_path(directory / "plain", O_WRONLY | O_CREAT));

  uint64_t offset = 0;
  const Task append_to_file = [&] {
    get_or_abort(file.write_range(std::exchange(offset, offset + record_bytes), record));
    get_or_abort(file.sync_data());
  };
  const Task append_to_log = [&] {
    bool is_synced = false;
    const AppendLog::Position position = log->append_record(record);
    log->sync_records([&] { is_synced = true; });
    CHECK(world.run_until([&] { return is_synced; }));
    log->trim_records(position);
  };
  fmt::print("| Target | Median µs | Mean µs | p99 µs |\n|---|---|---|---|\n");
  measure_latency("plain file, appended", syncs_per_segment, append_to_file);
  measure_latency("log, new segments", 2 * syncs_per_segment, append_to_log);
  measure_latency("log, recycled segment", syncs_per_segment, append_to_log);
}

}  // namespace
}  // namespace epochfs::storage

int main(int argc, char** argv) {
  CLI::App app("Measures the latency of one append and sync");
  std::string directory;
  uint64_t record_bytes = 2500;
  app.add_option("directory", directory, "Scratch directory, created and removed by the run")
      ->required()
      ->check(CLI::NonexistentPath);
  app.add_option("--record-bytes", record_bytes, "Size of a record")->check(CLI::Range(1, 1 << 22));
  CLI11_PARSE(app, argc, argv);

  epochfs::storage::run_benchmark(std::filesystem::absolute(directory), record_bytes);
  std::filesystem::remove_all(directory);
}
