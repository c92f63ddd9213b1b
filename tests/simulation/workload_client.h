#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <string>
#include <vector>

#include "simulation/random_action.h"
#include "simulation/recording_client.h"
#include "simulation/scenario.h"

namespace epochfs {

// A client whose threads perform bursts of random actions until it is stopped or crashes.
class WorkloadClient {
 public:
  // A client that replaces a crashed one takes over its `home_index`, and with it its site.
  WorkloadClient(SimulatedCluster& cluster, Recording& recording, const Scenario& scenario,
                 uint32_t home_index, SessionId previous_session_id);

  // Lets the current actions complete and starts no others.
  void stop_threads() { is_stopped_ = true; }
  // Stops the threads, shuts the client down without blocking, and then destroys it.
  void start_shutdown();
  // Includes a shutdown.
  [[nodiscard]] bool has_pending_operation() const;
  [[nodiscard]] Duration get_longest_wait() const { return longest_wait_; }

  [[nodiscard]] uint32_t get_home_index() const { return home_index_; }
  [[nodiscard]] uint32_t get_site_index() const { return site_index_; }
  [[nodiscard]] TestClient& get_test_client() { return client_.get_test_client(); }

 private:
  struct Thread {
    std::vector<ObjectHandle> handles;
    uint64_t remaining_burst_length = 0;
    std::optional<size_t> save_start_index;
    bool has_root_reference = false;  // For the current lock.
  };

  void shut_down_when_idle();
  void schedule_action(Thread& thread);
  void start_action(Thread& thread);
  // `attempt` returns whether it completed. `on_done` also runs if the operation is interrupted.
  void start_operation(std::function<bool(client::Operation&)> attempt, const Task& on_done);
  void start_lock(Thread& thread);
  [[nodiscard]] Duration draw_lock_duration();
  void release_lock(const client::FileLock& lock);
  void close_handle(Thread& thread);
  void write_back_pages(const std::vector<KeyRange>& ranges);

  SimulatedWorld& world_;
  const WorkloadOptions& options_;
  LockChecker& lock_checker_;
  Duration max_lock_duration_;  // With faults, long enough for the session to expire.
  uint32_t home_index_;
  uint32_t site_index_;
  RecordingClient client_;
  std::deque<Thread> threads_;
  uint64_t pending_operation_count_ = 0;
  Duration longest_wait_{0};
  bool is_stopped_ = false;
  bool is_shutting_down_ = false;
};

}  // namespace epochfs
