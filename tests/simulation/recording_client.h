#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "simulated_cluster/simulated_cluster.h"
#include "simulation/history.h"
#include "simulation/lock_checker.h"
#include "simulation/upper_cache_stub.h"

namespace epochfs {

// What the clients of one simulation record.
struct Recording {
  History history;
  std::set<SessionId> session_ids;
  std::map<std::string, uint64_t> home_shard_move_counts;  // By client address.
  uint64_t suspend_count = 0;
  LockChecker locks;
  // Runs within the attempt of a save that succeeded before the datacenter's commit.
  std::function<void(const std::string& client_address)> on_edge_save = [](const std::string&) {};
};

// A client under an UpperCacheStub that appends all its answers to a history. It must live until
// the world has run for the last time.
class RecordingClient {
 public:
  using Attempt = std::function<bool(client::Operation&)>;
  using WriteBackHandler = std::function<void(const std::vector<KeyRange>&)>;

  RecordingClient(SimulatedCluster& cluster, Recording& recording, TestClientOptions options,
                  Duration max_invalidation_delay);

  // Returns an attempt that runs `attempt` as one operation, which starts now.
  [[nodiscard]] Attempt track_operation(Attempt attempt);
  // Calls that block are not recorded, unless they are pending. `reference_session_id` is the
  // earliest session in which a reference to one of the call's objects was added, or 0 if this
  // attempt looked up all of them.
  CallOutcome perform_call(client::Operation& operation, const FileSystemCall& call,
                           SessionId reference_session_id = 0);
  // `start_index` is the caller's state across the attempts of one operation.
  Result<void> perform_save(client::Operation& operation, bool is_flush,
                            std::optional<size_t>& start_index);
  void acknowledge_discarded_epochs();
  // From now on, no reference may expire.
  void suspend_session(Duration duration);
  // Records the shutdown as a save, then acknowledges any loss and destroys the client.
  void start_shutdown();

  void set_write_back_handler(WriteBackHandler handler) { on_write_back_ = std::move(handler); }
  [[nodiscard]] bool is_running() const { return client_.is_running(); }
  [[nodiscard]] TestClient& get_test_client() { return client_; }

 private:
  [[nodiscard]] size_t get_history_size() const { return recording_.history.size(); }
  TestClientOptions add_callbacks(TestClientOptions options);
  CallOutcome replay_call(client::Operation& operation, const FileSystemCall& call);
  void record_event(SessionId session_id, Sequence saved_sequence,
                    decltype(HistoryEvent::body) body);

  SimulatedWorld& world_;
  Recording& recording_;
  WriteBackHandler on_write_back_ = [](const std::vector<KeyRange>&) {};
  bool has_suspended_ = false;
  size_t operation_start_index_ = SIZE_MAX;
  Duration operation_start_time_ = Duration::max();
  std::shared_ptr<bool> is_repeated_;  // Of the pending mutation that the current attempt has made.
  // The `return_index` of each pending mutation.
  std::map<std::pair<SessionId, Sequence>, std::shared_ptr<size_t>> return_indexes_;
  UpperCacheStub upper_cache_;
  TestClient& client_;
};

}  // namespace epochfs
