#include "kernel_model/mount_simulation.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <chrono>
#include <deque>
#include <utility>
#include <vector>

#include "base/probe.h"
#include "kernel_model/history_checker.h"
#include "kernel_model/workload.h"
#include "model/session_timing.h"

namespace epochfs::kernel_model {
namespace {

using namespace std::chrono_literals;

// A run in which no call starts or ends for this long, without a fault, has a deadlock.
constexpr Duration kProgressTimeout = 180s;

enum class FaultLevel : uint8_t {
  kNone,   // Only signals. No session may end.
  kShort,  // Each fault is much shorter than the lease. No session may end.
  kLong,
};

constexpr uint64_t kSmallBackgroundCount = 4;

SimulatedClusterOptions draw_cluster_options(uint64_t seed, SeededRandom& random) {
  SimulatedClusterOptions options{
      .seed = seed,
      .shard_count = draw_one_of(random, {1U, 2U}),
      .site_count = 2,
      .edge_count = draw_one_of(random, {0U, 0U, 3U}),
      .lease_duration = draw_one_of<Duration>(random, {8s, 20s}),
      .capacity_bytes = draw_one_of<uint64_t>(random, {0, 0, 0, 0, 0, 512 * kKiB})};
  options.wan_link.latency = draw_one_of<Duration>(random, {100us, 100us, 2ms, 20ms});
  options.office_cache_bytes = seed % 2 == 0 ? kGiB : 0;
  options.wan_link.jitter = options.wan_link.latency / 10;
  return options;
}

uint64_t draw_max_name_count(SeededRandom& random) {
  std::ignore = draw_one_of(random, {0, 1, 2, 3});  // Keeps the later options of known seeds.
  return draw_one_of<uint64_t>(random, {4, UINT64_MAX});
}

// The recorded seeds also drew two options that no longer exist. This keeps their later options.
void skip_removed_option(uint64_t seed, SeededRandom& random) {
  if (std::ranges::count(kRecordedSeeds, seed) != 0) {
    std::ignore = random.draw_below(100);
  }
}

uint32_t draw_preemption_percent(uint64_t seed, SeededRandom& random) {
  skip_removed_option(seed, random);
  return draw_one_of(random, {5U, 30U});
}

MountOptions draw_mount_options(uint64_t seed, SeededRandom& random) {
  return {.site_index = draw_one_of(random, {0U, 1U}),
          .kernel_version =
              draw_one_of(random, {kOldestVersion, kExpireOnlyVersion, kDirectMappingsVersion,
                                   kFastCreateVersion, kPruneVersion, kPruneVersion}),
          .scheduler = {.preemption_percent = draw_preemption_percent(seed, random),
                        .starvation_percent = draw_one_of(random, {0U, 2U, 10U}),
                        .max_starvation = draw_one_of<Duration>(random, {5ms, 100ms, 700ms}),
                        .refresh_stall_percent = draw_one_of(random, {0U, 25U})},
          .coherence = {.max_name_count = draw_max_name_count(random), .page_bytes = kPageBytes},
          .reclaim_interval = draw_one_of<Duration>(random, {20ms, 1s, 10s})};
}

class MountSimulation {
 public:
  MountSimulation(uint64_t seed, bool uses_ring, bool has_foreign_callers)
      : seed_(seed),
        has_foreign_callers_(has_foreign_callers),
        random_(~seed),
        cluster_(draw_cluster_options(seed, random_)),
        workload_(draw_workload_options(random_)),
        fault_level_(draw_one_of(random_, {FaultLevel::kNone, FaultLevel::kNone, FaultLevel::kShort,
                                           FaultLevel::kLong, FaultLevel::kLong})) {
    if (seed >= kFirstHotLinkSeed) {
      concentrate_on_links(workload_, random_);
    } else if (seed >= kFirstResizeSeed) {
      concentrate_on_resizes(workload_, random_);
    } else if (seed >= kFirstHotFileSeed) {
      add_time_changes(workload_);
    }
    spdlog::debug("fault_level={} capacity_bytes={} {}", static_cast<int>(fault_level_),
                  cluster_.get_options().capacity_bytes, describe_workload(workload_));
    const auto draw_options = [&] {
      MountOptions options = draw_mount_options(seed, random_);
      options.uses_ring = uses_ring;
      if (seed % 3 == 2) {
        options.coherence.max_background_count = kSmallBackgroundCount;
      }
      options.kernel_version = uses_ring ? kPruneVersion : options.kernel_version;
      return options;
    };
    for (uint32_t index = 0, count = random_.draw_between(2, 3); index < count; ++index) {
      add_mount(draw_options());
    }
    if (seed >= kFirstReadOnlySeed && seed < kFirstResizeSeed) {
      MountOptions options = draw_options();
      options.coherence.has_open_requests = false;
      add_mount(options);
    }
  }

  Result<uint64_t> run_phases() {
    start_thread(mounts_[0], "setup",
                 [&] { create_initial_objects(mounts_[0], state_, workload_); });
    RETURN_IF_ERROR(wait_for_threads());
    fill_file_system();
    start_programs();
    schedule_signal();
    schedule_fault();
    RETURN_IF_ERROR(wait_for_threads());
    is_stopping_ = true;
    RETURN_IF_ERROR(wait_until([&] { return !has_active_fault_ && thread_count_ == 0; }));
    RETURN_IF_ERROR(read_final_state());
    if (!state_.history.violations.empty()) {
      return make_error(std::errc::io_error, "{}", state_.history.violations.front());
    }
    RETURN_IF_ERROR(check_history(state_.history));
    RETURN_IF_ERROR(check_mounts());
    return cluster_.get_world().get_scheduler().get_trace_hash();
  }

 private:
  void add_mount(const MountOptions& options) {
    spdlog::debug("mount{}: kernel_version={}", mounts_.size(), options.kernel_version);
    mounts_.emplace_back(cluster_, mounts_.size(), options, state_.history);
  }

  Thread& start_thread(SimulatedMount& mount, std::string name, Task body) {
    ++thread_count_;
    return mount.get_machine().scheduler.start_thread(std::move(name),
                                                      [this, body = std::move(body)] {
                                                        body();
                                                        --thread_count_;
                                                      });
  }

  // Leaves room for a few cells, so that writes and page reservations fail at random.
  void fill_file_system() {
    state_.may_lack_space = cluster_.get_options().capacity_bytes != 0;
    if (!state_.may_lack_space) {
      return;
    }
    TestClient& client = cluster_.add_client();
    std::ignore =
        client.create_file("/d0/moving/spare", std::string(random_.draw_below(16) * kKiB, 'x'));
    uint64_t count = 0;
    for (const uint64_t size_bytes : {32 * kKiB, kKiB}) {
      while (
          client.create_file(fmt::format("/d0/moving/{}", ++count), std::string(size_bytes, 'x'))) {
      }
    }
    std::ignore = client.unlink_file("/d0/moving/spare");
    std::ignore = client.shut_down();
    client.crash_client();
  }

  void start_programs() {
    if (fault_level_ == FaultLevel::kLong) {
      workload_.max_long_delay = cluster_.get_options().lease_duration / 2;
    }
    for (SimulatedMount& mount : mounts_) {
      const uint64_t reader_percent =
          &mount == &mounts_.front() ? 0 : draw_one_of(random_, {0, 30, 100});
      for (uint64_t count = random_.draw_between(1, 3); count != 0; --count) {
        const WorkloadOptions options = random_.draw_chance(reader_percent) || mount.is_read_only()
                                            ? make_reader_options(workload_)
                                            : workload_;
        Thread& thread = start_thread(mount, fmt::format("program{}", count),
                                      [&, options] { run_program(mount, state_, options); });
        skip_removed_option(seed_, random_);
        if (has_foreign_callers_) {
          thread.interface = draw_one_of(
              random_, {CallInterface::kNative, CallInterface::k32Bit, CallInterface::kIoUring});
        }
        program_ids_.push_back(thread.id);
      }
    }
  }

  // Each makes one call, because a program ends at its first request to a paused daemon.
  void start_short_readers(SimulatedMount& mount, Duration duration) {
    WorkloadOptions options = make_reader_options(workload_);
    options.call_count = 1;
    options.max_short_delay = options.max_long_delay = duration;
    for (int index = 0; index < 40; ++index) {
      start_thread(mount, fmt::format("reader{}", index),
                   [&, options] { run_program(mount, state_, options); });
    }
  }

  void schedule_signal() {
    cluster_.get_world().schedule_task(
        random_.draw_duration(0s, workload_.max_long_delay * 4), [&] {
          if (Thread* thread = find_thread(random_.draw_element(program_ids_))) {
            thread->signal =
                std::max(thread->signal, draw_one_of(random_, {Signal::kHandled, Signal::kFatal}));
            for (SimulatedMount& mount : mounts_) {
              mount.get_machine().scheduler.wake_threads();
            }
          }
          if (!is_stopping_) {
            schedule_signal();
          }
        });
  }

  // Faults follow one another, with time to renew the leases between them.
  void schedule_fault() {
    const Duration lease_duration = cluster_.get_options().lease_duration;
    const Duration delay =
        random_.draw_duration(0s, workload_.max_long_delay * 2) + (fault_count_ == 0 ? 0s : 3s);
    if (fault_level_ == FaultLevel::kNone || ++fault_count_ > 4) {
      return;
    }
    cluster_.get_world().schedule_task(delay, [this, lease_duration] {
      if (is_stopping_) {
        return;
      }
      has_active_fault_ = true;
      const bool is_long = fault_level_ == FaultLevel::kLong && random_.draw_chance(70);
      const Duration duration =
          is_long ? random_.draw_duration(lease_duration, 2 * get_session_timeout(lease_duration))
                  : random_.draw_duration(1ms, lease_duration / 8);
      cluster_.get_world().schedule_task(duration, [this, end_fault = start_fault(duration)] {
        spdlog::debug("end of the fault");
        end_fault();
        has_active_fault_ = false;
        schedule_fault();
      });
    });
  }

  // Returns the task that ends the fault. The first mount never crashes.
  Task start_fault(Duration duration) {
    const uint64_t mount_index = random_.draw_below(mounts_.size());
    SimulatedMount& mount = mounts_[mount_index];
    const uint64_t kind = mount.is_running() ? random_.draw_below(8) : 0;
    const auto log_fault = [&](std::string_view name) {
      ++get_probe_counter(fmt::format("fault.{}", name));
      spdlog::debug("fault: {} (mount{})", name, mount_index);
    };
    if (kind == 0) {
      log_fault("server_crash");
      SimulatedHost& server = cluster_.get_server(cluster_.find_leader(kRootShardId).value_or(0));
      server.crash_host();
      return [&server] { server.restart_host(); };
    }
    if (kind <= 2) {
      log_fault("daemon_pause");
      mount.set_paused(true);
      start_short_readers(mount, duration);
      return [&mount] { mount.set_paused(false); };
    }
    if (kind == 3) {
      log_fault("suspend");
      mount.set_suspended(true);
      return [&mount] { mount.set_suspended(false); };
    }
    if (kind == 4 && mount_index != 0 && fault_level_ == FaultLevel::kLong) {
      log_fault("mount_crash");
      mount.crash_mount();
      return [] {};
    }
    log_fault("isolation");
    cluster_.isolate_host(mount.get_client().get_address());
    return [this] { cluster_.heal_all_cuts(); };
  }

  // Each mount first learns the outcome of its session, and acknowledges a loss.
  Result<void> read_final_state() {
    for (SimulatedMount& mount : mounts_) {
      if (mount.is_running()) {
        std::ignore = mount.get_client().flush_mutations();
      }
    }
    cluster_.run_for(fault_level_ == FaultLevel::kLong ? 10s : 1s);
    for (SimulatedMount& mount : mounts_) {
      if (mount.is_running()) {
        start_thread(mount, "final", [&] { read_all_objects(mount, state_); });
      }
    }
    return wait_for_threads();
  }

  Result<void> check_mounts() {
    RETURN_IF_ERROR(wait_until([&] {
      return std::ranges::all_of(mounts_, [](SimulatedMount& mount) {
        mount.drop_dentries();
        Machine& machine = mount.get_machine();
        return !machine.scheduler.has_threads() && !machine.connection.has_requests();
      });
    }));
    for (SimulatedMount& mount : mounts_) {
      RETURN_IF_ERROR(mount.check_losses(/*may_end_session=*/fault_level_ == FaultLevel::kLong));
      if (mount.is_running() && mount.get_known_inode_count() != 1) {
        return make_error(std::errc::io_error, "lookup count: {} keeps inode_count={}",
                          mount.get_client().get_address(), mount.get_known_inode_count());
      }
    }
    return {};
  }

  Result<void> wait_for_threads() {
    return wait_until([&] { return thread_count_ == 0; });
  }

  Result<void> wait_until(const std::function<bool()>& condition) {
    while (!condition()) {
      const Instant instant = state_.history.last_instant;
      if (!cluster_.get_world().run_until(
              [&] { return state_.history.last_instant != instant || condition(); },
              kProgressTimeout)) {
        std::string text;
        for (SimulatedMount& mount : mounts_) {
          text += mount.get_machine().scheduler.describe_threads() +
                  mount.get_machine().connection.describe_requests();
        }
        return make_error(std::errc::io_error, "deadlock:{}", text);
      }
    }
    return {};
  }

  uint64_t seed_;
  bool has_foreign_callers_;
  SeededRandom random_;
  SimulatedCluster cluster_;
  WorkloadOptions workload_;
  FaultLevel fault_level_;
  SharedState state_;
  std::deque<SimulatedMount> mounts_;
  std::vector<pid_t> program_ids_;
  uint64_t thread_count_ = 0;
  uint64_t fault_count_ = 0;
  bool has_active_fault_ = false;
  bool is_stopping_ = false;
};

}  // namespace

Result<uint64_t> run_mount_simulation(uint64_t seed) {
  return MountSimulation(seed % kRingSeedOffset, seed % kForeignCallerSeedOffset >= kRingSeedOffset,
                         seed >= kForeignCallerSeedOffset)
      .run_phases();
}

}  // namespace epochfs::kernel_model
