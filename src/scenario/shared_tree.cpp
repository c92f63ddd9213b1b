#include <spdlog/spdlog.h>

#include <array>
#include <csignal>
#include <future>
#include <thread>

#include "mount/control_socket.h"
#include "scenario/scenario.h"
#include "scenario/shared_tree_workload.h"
#include "scenario/temporary_mount.h"
#include "system/mount_table.h"

namespace epochfs::scenario {
namespace {

constexpr uint32_t kDefaultMountCount = 1000;
constexpr uint32_t kEditorIndex = 0;
constexpr uint32_t kPausedIndex = 1;
constexpr uint32_t kMinMountCount = 4;
constexpr Duration kStepInterval = std::chrono::seconds(1);
constexpr double kSlowCallSeconds = 2;

enum CallKind : uint8_t { kUnrelated, kRelated, kBehindRelated, kFailedMount, kUnreported };
constexpr std::array kCallKindNames{"unrelated", "related", "behind_related", "failed_mount"};

// All mounts finish one phase before any starts the next.
enum class Phase : uint8_t { kCreateTree, kFirstBuild, kLoad, kVerify };

// Fails unless the mount reports discarded epochs.
Result<void> recover_from_discard(const std::filesystem::path& mount_path) {
  ASSIGN_OR_RETURN(const system::MountEntry mount, system::find_epochfs_mount(mount_path));
  ASSIGN_OR_RETURN(const nlohmann::json reply, mount::send_control_request(mount, "recover"));
  if (reply.at("discarded").is_null()) {
    return make_error(std::errc::bad_message, "{:?} discarded no epoch", mount_path.string());
  }
  return {};
}

class SharedTree {
 public:
  explicit SharedTree(const ScenarioContext& context)
      : context_(context),
        mount_count_(context.options.client_count.value_or(kDefaultMountCount)),
        cut_site_name_(context.options.cut_site_name),
        output_hashes_(mount_count_),
        workers_(context.machines) {
    if (cut_site_name_.empty() && context.cluster.sites.size() > 1) {
      cut_site_name_ = context.cluster.sites.back().name;
    }
  }

  Result<void> run_phases(ScenarioReport& report);

 private:
  struct Totals {
    std::array<LatencyHistogram, kUnreported + 1> calls;
    std::atomic<uint64_t> error_count;
    std::atomic<uint64_t> discard_count;
  };
  struct MachineState {
    std::atomic<uint64_t> visible_edit_count;
    std::atomic<pid_t> paused_daemon_id;  // 0 if that mount is on another machine.
  };

  void run_mount(uint32_t index);
  Result<void> run_phase(Phase phase, uint32_t index, const std::filesystem::path& tree_path);
  Result<void> repeat_until_phase_ends(const std::function<Result<void>()>& run_step) const;
  [[nodiscard]] CallKind get_builder_kind(uint32_t index) const;
  Result<void> inject_faults();
  void signal_paused_daemon(int signal_number) const;

  const ScenarioContext& context_;
  uint32_t mount_count_;
  std::string cut_site_name_;
  SharedArray<Totals> totals_;
  SharedArray<MachineState> machine_;
  SharedArray<uint64_t> edit_count_;
  SharedArray<uint64_t> output_hashes_;  // Of each mount's last output.
  WorkerGroup workers_;
};

// A worker that exited with an error would kill the others, whose mounts would then remain.
void SharedTree::run_mount(uint32_t index) {
  const Result<std::unique_ptr<TemporaryMount>> mount =
      TemporaryMount::start_mount(context_.cluster, index, "memory_limit=256MiB");
  Result<void> result = mount.map([](const auto&) {});
  if (mount && index == kPausedIndex) {
    machine_->paused_daemon_id = (*mount)->get_daemon_id();
  }
  for (const Phase phase : {Phase::kCreateTree, Phase::kFirstBuild, Phase::kLoad, Phase::kVerify}) {
    if (result) {
      result = run_phase(phase, index, (*mount)->get_path() / (context_.directory_prefix + "tree"));
    }
    if (phase == Phase::kLoad) {
      workers_.finish_phase();  // The end of this one only tells the loops to stop.
    }
    workers_.finish_phase();
  }
  if (!result) {
    spdlog::error("mount_index={}: {}", index, result.error().message);
    ++totals_->error_count;
  }
}

Result<void> SharedTree::run_phase(Phase phase, uint32_t index,
                                   const std::filesystem::path& tree_path) {
  const auto make_workload = [&](CallKind kind) {
    return SharedTreeWorkload(
        tree_path, index, machine_->visible_edit_count,
        [this, kind](std::string_view name, const std::filesystem::path& path, double seconds) {
          totals_->calls[kind].add_sample(seconds);
          if (kind == kUnrelated && seconds > kSlowCallSeconds) {
            spdlog::warn("unrelated call={} of path={:?} took {:.1f} s", name, path.string(),
                         seconds);
          }
        });
  };
  SharedTreeWorkload builder =
      make_workload(phase == Phase::kLoad ? get_builder_kind(index) : kUnreported);
  const auto build_output = [&] {
    Result<uint64_t> hash = builder.build_output();
    // The expiry of its session discards the mutations that the paused mount had not saved (P4).
    if (!hash && hash.error().code == std::errc::io_error && index == kPausedIndex &&
        recover_from_discard(tree_path.parent_path())) {
      ++totals_->discard_count;
      hash = builder.build_output();
    }
    return hash.map([&](uint64_t value) { output_hashes_[index] = value; });
  };
  switch (phase) {
    case Phase::kCreateTree:
      return index == kEditorIndex ? builder.create_tree() : Result<void>();
    case Phase::kFirstBuild:
      return builder.create_build_directory().and_then(build_output);
    case Phase::kLoad:
      break;
    case Phase::kVerify:
      RETURN_IF_ERROR(builder.verify_headers(edit_count_[0]));
      const uint32_t next_index = (index + 1) % mount_count_;
      return builder.verify_output(next_index, output_hashes_[next_index]);
  }
  std::future<Result<void>> builds =
      std::async(std::launch::async, [&] { return repeat_until_phase_ends(build_output); });
  if (index == kEditorIndex) {
    SharedTreeWorkload editor = make_workload(kRelated);
    RETURN_IF_ERROR(repeat_until_phase_ends([&] { return editor.edit_header(++edit_count_[0]); }));
  }
  return builds.get();
}

Result<void> SharedTree::repeat_until_phase_ends(
    const std::function<Result<void>()>& run_step) const {
  do {
    const Stopwatch step;
    RETURN_IF_ERROR(run_step());
    std::this_thread::sleep_for(kStepInterval - step.get_elapsed());
  } while (!workers_.is_phase_over());
  return {};
}

CallKind SharedTree::get_builder_kind(uint32_t index) const {
  const std::string& site_name = context_.cluster.sites[index % context_.cluster.sites.size()].name;
  if (index == kPausedIndex || (!site_name.empty() && site_name == cut_site_name_)) {
    return kFailedMount;
  }
  return index == kEditorIndex ? kBehindRelated : kUnrelated;
}

// On an existing cluster its operator cuts the site and the power.
Result<void> SharedTree::inject_faults() {
  const std::optional<local_cluster::LocalCluster>& cluster = context_.cluster.local;
  if (!cluster) {
    std::this_thread::sleep_for(context_.options.fault_duration);
    return {};
  }
  ASSIGN_OR_RETURN(const net::LinkConditions links,
                   net::LinkConditions::open(cluster->layout.get_links_path()));
  if (!cut_site_name_.empty()) {
    RETURN_IF_ERROR(links.set_partition(cut_site_name_));
  }
  std::this_thread::sleep_for(context_.options.fault_duration / 4);
  // After the partition the peers receive no TCP reset, as in a power loss.
  const Result<void> result = links.set_partition(cluster->nodes.front().name).and_then([&] {
    return kill_servers(*cluster, /*kills_all=*/false);
  });
  std::this_thread::sleep_for(context_.options.fault_duration * 3 / 4);
  links.clear_partitions();
  RETURN_IF_ERROR(result);
  return start_cluster_from_child_process(context_.machines, cluster->layout);
}

void SharedTree::signal_paused_daemon(int signal_number) const {
  if (machine_->paused_daemon_id != 0) {
    kill(machine_->paused_daemon_id, signal_number);
  }
}

Result<void> SharedTree::run_phases(ScenarioReport& report) {
  if (mount_count_ < kMinMountCount) {
    return make_error(std::errc::invalid_argument, "shared-tree needs --clients {} or more, not {}",
                      kMinMountCount, mount_count_);
  }
  spdlog::info("starting mount_count={}", mount_count_);
  RETURN_IF_ERROR(workers_.start_workers(mount_count_, [this](uint32_t index) {
    run_mount(index);
    return Result<void>();
  }));
  RETURN_IF_ERROR(workers_.wait_for_phase_end());
  RETURN_IF_ERROR(workers_.run_next_phase());
  workers_.start_next_phase();
  std::this_thread::sleep_for(context_.options.baseline_duration);
  spdlog::info("starting the faults");
  signal_paused_daemon(SIGSTOP);
  Result<void> fault_result = inject_faults();
  signal_paused_daemon(SIGCONT);
  spdlog::info("ended the faults");
  std::this_thread::sleep_for(context_.options.baseline_duration);
  RETURN_IF_ERROR(workers_.run_next_phase());
  RETURN_IF_ERROR(context_.machines.merge_arrays(edit_count_, output_hashes_));
  RETURN_IF_ERROR(workers_.run_next_phase());
  RETURN_IF_ERROR(workers_.run_until_exit());
  RETURN_IF_ERROR(context_.machines.merge_arrays(totals_));

  report["mounts"] = mount_count_;
  report["edits"] = edit_count_[0];
  report["paused_mount_discards"] = totals_->discard_count.load();
  for (size_t kind = 0; kind < kCallKindNames.size(); ++kind) {
    const LatencyHistogram& latencies = totals_->calls[kind];
    report[fmt::format("{}_calls", kCallKindNames[kind])] = latencies.get_sample_count();
    report[fmt::format("{}_p99_ms", kCallKindNames[kind])] = latencies.get_quantile_ms(0.99);
    report[fmt::format("{}_max_ms", kCallKindNames[kind])] = latencies.get_quantile_ms(1);
  }
  if (totals_->error_count != 0) {
    return make_error(std::errc::bad_message, "{} mounts had a failed call or a wrong result",
                      totals_->error_count.load());
  }
  return fault_result;
}

}  // namespace

Result<void> run_shared_tree(const ScenarioContext& context, ScenarioReport& report) {
  return SharedTree(context).run_phases(report);
}

}  // namespace epochfs::scenario
