#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <mutex>

#include "base/result.h"
#include "server/node/vacant_node.h"
#include "server/shard_node.h"

namespace epochfs::server {

// What a server needs besides the runtimes of its shards: threads and a disk, or the simulator.
class ServerPlatform {
 public:
  struct Storage {
    storage::AppendLog& log;
    storage::KeyValueStore& store;
  };

  virtual ~ServerPlatform() = default;

  // Thread-safe. The tasks run one at a time, outside all runtimes, and may block.
  virtual void post_task(Task task, Duration delay) = 0;
  // Runs `function` at once, serialized with the shard's runtime, which it starts if necessary.
  virtual void run_on_shard(ShardId shard_id, absl::FunctionRef<void(Runtime&)> function) = 0;

  // Atomic and durable.
  [[nodiscard]] virtual Result<void> store_map(const proto::ClusterMap& map) = 0;
  [[nodiscard]] virtual bool has_storage(ShardId shard_id) const = 0;
  // Opens or creates the storage of `options.shard_id`, and may fit the limits in `options` to it.
  [[nodiscard]] virtual Result<Storage> open_storage(ShardNodeOptions& options) = 0;
  // Closes the open storage, and erases it atomically.
  [[nodiscard]] virtual Result<void> erase_storage(ShardId shard_id) = 0;
};

// One server. It keeps the newest cluster map that any of its nodes has seen, and creates and
// erases replicas as that map says. Thread-safe, but not to be called from a task of a runtime.
class ServerHost {
 public:
  // `options` is the pattern for all nodes. Its `cluster_map` is the stored one, or else the
  // file's. `platform` must outlive this object, and run no task after its destruction.
  ServerHost(ServerPlatform& platform, ShardNodeOptions options);

  // Starts the nodes. Called once.
  [[nodiscard]] Result<void> start_nodes();
  // Calls `visitor` for each replica, serialized with its runtime.
  void visit_replicas(absl::FunctionRef<void(ShardId, ShardNode&)> visitor);

 private:
  // Exactly one is set, once the shard has started.
  struct Slot {
    std::unique_ptr<ShardNode> replica;
    std::unique_ptr<VacantNode> vacant;
  };

  void adopt_map(proto::ClusterMap map, std::optional<ServerId> peer_id);
  // Records the offer. Returns whether a majority of the root shard's servers would then have the
  // history of `map`.
  bool confirm_history(const proto::ClusterMap& map, ServerId peer_id);
  // Erases the replicas if all are empty. Returns whether the server has none left.
  bool erase_empty_replicas();
  void schedule_map_retry(proto::ClusterMap map);
  void update_nodes_until_success();
  // Continues after an error, and returns the first.
  Result<void> update_nodes();
  Result<void> update_node(const ShardNodeOptions& options, Slot& slot);
  Result<void> start_replica(ShardNodeOptions options, Slot& slot);

  ServerPlatform& platform_;
  std::mutex mutex_;
  ShardNodeOptions options_;
  std::map<ShardId, Slot> slots_;
  std::map<ServerId, proto::ClusterMap> offered_maps_;  // Only until the server has a map.
  bool is_retry_scheduled_ = false;
  bool is_map_retry_scheduled_ = false;
};

}  // namespace epochfs::server
