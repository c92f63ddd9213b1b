#include "scenario/live_traffic.h"

#include <cstring>
#include <thread>

#include "scenario/real_build.h"

namespace epochfs::scenario {
namespace {

constexpr uint32_t kMinClientCount = 6;
constexpr size_t kMaxSampleCount = 4'000'000;
constexpr int kMaxSeriesLength = 200;
constexpr double kIntervalSeconds = 0.1;
constexpr double kBuildIntervalSeconds = 1;
constexpr Duration kRenewalPollInterval = std::chrono::milliseconds(10);
constexpr std::string_view kDirectoryName = "live";

}  // namespace

LiveTraffic::LiveTraffic(const ScenarioContext& context)
    : context_(context),
      client_count_(std::max(kMinClientCount, context.shard_count)),
      contended_file_ids_(client_count_),
      clients_(client_count_),
      samples_(kMaxSampleCount),
      workers_(context.machines) {}

Result<void> LiveTraffic::start_traffic() {
  ASSIGN_OR_RETURN(directory_ids_, context_.create_directories(kDirectoryName, 2 * client_count_));
  RETURN_IF_ERROR(workers_.start_workers(3 * client_count_,
                                         [this](uint32_t index) { return run_worker(index); }));
  for (size_t index = 0; index < context_.cluster.mount_points.size(); ++index) {
    RETURN_IF_ERROR(workers_.start_local_worker([&] { return run_builds(index); }));
  }
  RETURN_IF_ERROR(workers_.wait_for_phase_end());
  RETURN_IF_ERROR(context_.machines.merge_arrays(contended_file_ids_));
  clock_ = {};
  workers_.start_next_phase();
  std::this_thread::sleep_for(context_.options.baseline_duration);
  return {};
}

Result<void> LiveTraffic::run_worker(uint32_t index) {
  const uint32_t rank = index % client_count_;
  const auto run_kind = [&](LoadClient& client, uint32_t) {
    const auto kind = static_cast<Kind>(index / client_count_);
    if (kind == Kind::kCommit) {
      return run_commits(client, rank);
    }
    return kind == Kind::kLease ? run_lease_requests(client, rank) : watch_renewals(client);
  };
  return context_.run_client(index, run_kind, {.home_shard_id = rank % context_.shard_count});
}

Result<void> LiveTraffic::run_commits(LoadClient& client, uint32_t index) {
  Client& state = clients_[index];
  ASSIGN_OR_RETURN(state.output_directory_id,
                   client.create_directory(directory_ids_[index], "output"));
  RETURN_IF_ERROR(client.flush_mutations());
  return repeat_operation(Kind::kCommit, [&](uint64_t count) -> Result<void> {
    const std::string name = std::to_string(count);
    RETURN_IF_ERROR(client.create_file(state.output_directory_id, name, name));
    ++state.output_count;
    return client.flush_mutations();
  });
}

// Each file is changed by its creator and by one neighbor.
Result<void> LiveTraffic::run_lease_requests(LoadClient& client, uint32_t index) {
  ASSIGN_OR_RETURN(contended_file_ids_[index],
                   client.create_file(directory_ids_[client_count_ + index], "contended", {}));
  RETURN_IF_ERROR(client.flush_mutations());
  return repeat_operation(Kind::kLease, [&](uint64_t count) {
    return client.set_attributes(contended_file_ids_[(index + count % 2) % client_count_],
                                 {.modification_time_ns = client::kCurrentTime});
  });
}

// A lease runs from the renewal's request, so a late reply leaves less of it.
Result<void> LiveTraffic::watch_renewals(LoadClient& client) {
  RETURN_IF_ERROR(client.access_root());
  const SessionId session_id = client.get_status().session_id;
  Duration longest = client.get_library().get_remaining_lease_duration();
  workers_.finish_phase();
  for (Duration previous = client.get_library().get_remaining_lease_duration();
       !workers_.is_phase_over();) {
    std::this_thread::sleep_for(kRenewalPollInterval);
    const Duration remaining = client.get_library().get_remaining_lease_duration();
    if (remaining > std::exchange(previous, remaining)) {
      longest = std::max(longest, remaining);
      const double delay_seconds = std::chrono::duration<double>(longest - remaining).count();
      add_sample({Kind::kRenewal, clock_.get_seconds() - delay_seconds, delay_seconds});
    }
  }
  if (client.get_status().session_id != session_id) {
    return make_error(std::errc::timed_out, "session_id={} expired", session_id);
  }
  return {};
}

Result<void> LiveTraffic::run_builds(size_t mount_index) {
  RealBuild build(context_.cluster.mount_points[mount_index],
                  fmt::format("{}{}/build-{}-{}", context_.directory_prefix, kDirectoryName,
                              context_.machines.get_machine_index(), mount_index));
  RETURN_IF_ERROR(build.create_project());
  RETURN_IF_ERROR(build.rebuild_project());
  RETURN_IF_ERROR(
      repeat_operation(Kind::kBuild, [&](uint64_t) { return build.rebuild_project(); }));
  return context_.run_client(
      0, [&](LoadClient& client, uint32_t) { return build.verify_program(client); });
}

Result<void> LiveTraffic::repeat_operation(Kind kind,
                                           const std::function<Result<void>(uint64_t)>& operation) {
  workers_.finish_phase();
  const double interval_seconds = kind == Kind::kBuild ? kBuildIntervalSeconds : kIntervalSeconds;
  uint64_t count = 0;
  do {
    const double start_seconds = clock_.get_seconds();
    RETURN_IF_ERROR(operation(count++));
    const double latency_seconds = clock_.get_seconds() - start_seconds;
    add_sample({kind, start_seconds, latency_seconds});
    std::this_thread::sleep_for(std::chrono::duration<double>(interval_seconds - latency_seconds));
  } while (!workers_.is_phase_over());
  return {};
}

void LiveTraffic::add_sample(const Sample& sample) {
  if (const uint64_t index = sample_count_[0]++; index < kMaxSampleCount) {
    samples_[index] = sample;
  }
}

void LiveTraffic::start_measurement() { start_seconds_ = clock_.get_seconds(); }

Result<void> LiveTraffic::finish_measurement(ScenarioReport& report) {
  const double end_seconds = clock_.get_seconds();
  RETURN_IF_ERROR(workers_.run_until_exit());
  constexpr size_t kWordsPerSample = sizeof(Sample) / sizeof(uint64_t);
  ASSIGN_OR_RETURN(const std::vector<uint64_t> words,
                   context_.machines.gather_words(
                       {reinterpret_cast<const uint64_t*>(&samples_[0]),
                        std::min(sample_count_->load(), kMaxSampleCount) * kWordsPerSample}));
  std::vector<Sample> samples(words.size() / kWordsPerSample);
  std::memcpy(samples.data(), words.data(), samples.size() * sizeof(Sample));
  ASSIGN_OR_RETURN(
      const std::vector<uint64_t> mounts,
      context_.machines.gather_words(std::vector<uint64_t>(context_.cluster.mount_points.size())));
  report["mounts"] = mounts.size();
  report_samples(samples, end_seconds, report);
  return verify_commits();
}

Result<void> LiveTraffic::verify_commits() {
  RETURN_IF_ERROR(context_.machines.merge_arrays(clients_));
  return context_.run_clients(
      client_count_, [&](LoadClient& client, uint32_t index) -> Result<void> {
        const auto [directory_id, file_count] = clients_[index];
        for (uint64_t file_index = 0; file_index < file_count; ++file_index) {
          const std::string name = std::to_string(file_index);
          ASSIGN_OR_RETURN(const InodeId inode_id, client.look_up_entry(directory_id, name));
          RETURN_IF_ERROR(client.verify_content(inode_id, name));
        }
        return client.verify_entry_count(directory_id, file_count);
      });
}

// A stalled client also fails to issue the operations that were due meanwhile. They count too, with
// the time that they would have waited, or one long stall would be a single sample.
void LiveTraffic::add_latencies(std::span<const Sample> samples, Kind kind, double start_seconds,
                                double end_seconds, LatencyHistogram& latencies) {
  const bool is_periodic = kind == Kind::kCommit || kind == Kind::kLease;
  for (const Sample& sample : samples) {
    const double completion_seconds = sample.start_seconds + sample.latency_seconds;
    if (sample.kind != kind || sample.start_seconds >= end_seconds ||
        completion_seconds < start_seconds) {
      continue;
    }
    double latency_seconds = sample.latency_seconds;
    do {
      const double due_seconds = completion_seconds - latency_seconds;
      if (!is_periodic ||
          (due_seconds >= start_seconds - kIntervalSeconds && due_seconds < end_seconds)) {
        latencies.add_sample(latency_seconds);
      }
      latency_seconds -= kIntervalSeconds;
    } while (is_periodic && latency_seconds >= kIntervalSeconds);
  }
}

void LiveTraffic::report_samples(std::span<const Sample> samples, double end_seconds,
                                 ScenarioReport& report) const {
  for (const auto& [kind, name] : {std::pair{Kind::kCommit, "live"},
                                   {Kind::kLease, "lease"},
                                   {Kind::kRenewal, "renewal_delay"},
                                   {Kind::kBuild, "build"}}) {
    LatencyHistogram baseline;
    LatencyHistogram measured;
    std::vector<Sample> completed;
    const double baseline_end_seconds = baseline_end_seconds_.value_or(start_seconds_);
    std::ranges::copy_if(samples, std::back_inserter(completed), [&](const Sample& sample) {
      return sample.start_seconds + sample.latency_seconds < baseline_end_seconds;
    });
    add_latencies(completed, kind, baseline_start_seconds_, baseline_end_seconds, baseline);
    add_latencies(samples, kind, start_seconds_, end_seconds, measured);
    report[fmt::format("{}_baseline_median_ms", name)] = baseline.get_quantile_ms(0.5);
    report[fmt::format("{}_baseline_p99_ms", name)] = baseline.get_quantile_ms(0.99);
    report[fmt::format("{}_samples", name)] = measured.get_sample_count();
    report[fmt::format("{}_median_ms", name)] = measured.get_quantile_ms(0.5);
    report[fmt::format("{}_p99_ms", name)] = measured.get_quantile_ms(0.99);
    report[fmt::format("{}_max_ms", name)] = measured.get_quantile_ms(1);
  }
  // Rows of: seconds since the start of the measured period, the median and p99 of commits, and the
  // slowest lease request.
  ScenarioReport& series = report["live_series"] = ScenarioReport::array();
  const int step_seconds = 1 + static_cast<int>(end_seconds / kMaxSeriesLength);
  for (int offset = -static_cast<int>(start_seconds_); start_seconds_ + offset < end_seconds;
       offset += step_seconds) {
    const double row_seconds = start_seconds_ + offset;
    LatencyHistogram commits;
    LatencyHistogram leases;
    add_latencies(samples, Kind::kCommit, row_seconds, row_seconds + step_seconds, commits);
    add_latencies(samples, Kind::kLease, row_seconds, row_seconds + step_seconds, leases);
    series.push_back({offset, commits.get_quantile_ms(0.5), commits.get_quantile_ms(0.99),
                      leases.get_quantile_ms(1)});
  }
}

}  // namespace epochfs::scenario
