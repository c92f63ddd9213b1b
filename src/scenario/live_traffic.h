#pragma once

#include <atomic>
#include <functional>
#include <vector>

#include "scenario/scenario.h"

namespace epochfs::scenario {

// Traffic that is unrelated to a scenario's load, and whose latency shows what that load costs
// others. For each shard, and at least six times, it runs one client of the first three kinds.
class LiveTraffic {
 public:
  explicit LiveTraffic(const ScenarioContext& context);

  // Starts the traffic, and lets it run alone for ScenarioOptions::baseline_duration.
  Result<void> start_traffic();
  // The parent of the mounts' projects.
  [[nodiscard]] InodeId get_directory_id() const { return directory_ids_.back(); }
  // Discards the samples so far, and starts the baseline period now.
  void restart_baseline() { baseline_start_seconds_ = clock_.get_seconds(); }
  // Without this call, the baseline period ends when the measured period starts.
  void end_baseline() { baseline_end_seconds_ = clock_.get_seconds(); }
  void start_measurement();
  // Ends the measured period and the traffic, verifies its results, and reports both periods.
  Result<void> finish_measurement(ScenarioReport& report);

 private:
  enum class Kind : uint64_t {
    kCommit,   // Creates a file and waits for its commit.
    kLease,    // Changes a file whose lease must be recalled from another client.
    kRenewal,  // Idle. The sample is how much longer a renewal took than the fastest one.
    kBuild,    // One per mount.
  };
  struct Sample {
    Kind kind;
    double start_seconds;
    double latency_seconds;
  };
  struct Client {
    InodeId output_directory_id;
    uint64_t output_count;
  };

  Result<void> run_worker(uint32_t index);
  Result<void> run_commits(LoadClient& client, uint32_t index);
  Result<void> run_lease_requests(LoadClient& client, uint32_t index);
  Result<void> watch_renewals(LoadClient& client);
  Result<void> run_builds(size_t mount_index);
  Result<void> repeat_operation(Kind kind, const std::function<Result<void>(uint64_t)>& operation);
  void add_sample(const Sample& sample);
  Result<void> verify_commits();
  // The latencies of `kind` that overlap the period.
  static void add_latencies(std::span<const Sample> samples, Kind kind, double start_seconds,
                            double end_seconds, LatencyHistogram& latencies);
  void report_samples(std::span<const Sample> samples, double end_seconds,
                      ScenarioReport& report) const;

  const ScenarioContext& context_;
  const uint32_t client_count_;  // Of each kind.
  std::vector<InodeId> directory_ids_;
  SharedArray<InodeId> contended_file_ids_;
  SharedArray<Client> clients_;
  SharedArray<Sample> samples_;
  SharedArray<std::atomic<uint64_t>> sample_count_;
  SharedArray<Stopwatch> shared_clock_;
  Stopwatch& clock_ = shared_clock_[0];
  double baseline_start_seconds_ = 0;
  std::optional<double> baseline_end_seconds_;
  double start_seconds_ = 0;
  WorkerGroup workers_;
};

}  // namespace epochfs::scenario
