#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "fuse/handlers/fuse_adapter.h"
#include "kernel_model/history.h"
#include "kernel_model/linux/machine.h"
#include "kernel_model/simulated_notifier.h"
#include "simulated_cluster/simulated_cluster.h"

namespace epochfs::kernel_model {

struct MountOptions {
  uint32_t site_index = 0;
  int kernel_version = kOldestVersion;
  SchedulerOptions scheduler;
  fuse::CoherenceOptions coherence;
  Duration reclaim_interval{};  // The mean time between the runs of the flusher and the shrinker.
  fuse::PageExpiry* page_expiry = nullptr;
  bool uses_ring = false;
};

// The production handlers, Coherence and client of one mount, under a modeled kernel. It records
// its saves and losses in the history, and acknowledges each loss as `epochfs recover` does.
class SimulatedMount {
 public:
  SimulatedMount(SimulatedCluster& cluster, uint32_t index, const MountOptions& options,
                 History& history);
  ~SimulatedMount();

  // The kernel keeps running while the daemon is paused.
  void set_paused(bool is_paused);
  void set_suspended(bool is_suspended);
  // A power loss. All further calls fail.
  void crash_mount();
  // Ends the background threads, and frees every dentry that is unused.
  void drop_dentries();

  // Starts a call, whose description names the mount, the time and the instant.
  [[nodiscard]] Call start_call(std::string_view description);
  void finish_call(Call call);

  // Whether a session has ended or a loss was pending at some time after `start`.
  [[nodiscard]] bool has_failed_since(Instant start);
  // Whether the daemon had no means to invalidate the kernel's caches at some time after `start`.
  // README.md names these cases.
  [[nodiscard]] bool may_have_stale_caches(Instant start, bool is_mapping);

  [[nodiscard]] bool is_read_only() const {
    return !adapter_->get_options().coherence.has_open_requests;
  }
  [[nodiscard]] bool is_running() const { return client_->is_running(); }
  // Fails unless a long fault or a case of README.md explains each loss.
  [[nodiscard]] Result<void> check_losses(bool may_end_session) const;
  [[nodiscard]] uint64_t get_known_inode_count() const;
  [[nodiscard]] fuse::Coherence& get_coherence() { return adapter_->get_coherence(); }
  [[nodiscard]] Machine& get_machine() { return machine_; }
  [[nodiscard]] TestClient& get_client() { return *client_; }

 private:
  class DaemonRuntime;

  void close_stale_periods();
  void monitor_client();
  void reclaim_memory(Duration interval);
  void update_state();

  SimulatedWorld& world_;
  uint32_t index_;
  History& history_;
  Machine machine_;
  SimulatedNotifier notifier_;
  std::unique_ptr<DaemonRuntime> runtime_;
  std::unique_ptr<fuse::FuseChannel> channel_;
  std::unique_ptr<fuse::FuseAdapter> adapter_;
  TestClient* client_ = nullptr;
  bool is_stopping_ = false;

  SessionId session_id_ = 0;
  uint64_t home_shard_move_count_ = 0;
  Sequence saved_sequence_ = 0;
  bool has_ended_session_ = false;
  std::vector<std::string> recovery_reasons_;
  Instant failure_instant_ = 0;

  // A period in which caches may be stale ends once the daemon has run and has no job left.
  struct StalePeriod {
    bool is_open = false;
    Instant end = 0;
  };
  StalePeriod suspend_period_;
  StalePeriod mapping_period_;
  bool is_closing_periods_ = false;
};

}  // namespace epochfs::kernel_model
