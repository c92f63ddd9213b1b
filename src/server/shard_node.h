#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "base/result.h"
#include "base/units.h"
#include "model/identifiers.h"
#include "proto/cluster.pb.h"
#include "proto/session.pb.h"
#include "raft/replica_options.h"
#include "runtime/job_launcher.h"
#include "runtime/runtime.h"
#include "server/committed_batch.h"
#include "server/leases/lease_table_options.h"
#include "server/packs/pack_options.h"
#include "storage/append_log.h"
#include "storage/key_value_store.h"
#include "storage/pack_store.h"

namespace epochfs::server {

struct ShardNodeOptions {
  proto::ClusterMap cluster_map;  // The server's. It is committed.
  proto::ClusterMap file_map;     // Of the cluster file.
  // Receives each valid, committed map that the node sees and that is newer than `cluster_map`,
  // with its sender if that is a Raft peer and not a leader.
  std::function<void(const proto::ClusterMap&, std::optional<ServerId>)> on_newer_map;
  // Shared by the server's nodes. Not 0 if the latest probe came from a leader whose history
  // differs from this map version on. Either history may be the abandoned one, so the server does
  // not pass its own on to a peer that could still join both.
  std::shared_ptr<std::atomic<uint64_t>> disputed_map_version =
      std::make_shared<std::atomic<uint64_t>>(0);
  ServerId server_id = 0;
  ShardId shard_id = 0;
  // What this server can store for all its shards together, after the reserve for logs and
  // compaction. 0 sets no limit.
  uint64_t server_capacity_bytes = 0;
  // Polled. Returns how much further file data the server's disk can take now. A shard's unused
  // grants stay within the lowest result of its connected replicas. Null sets no limit.
  std::function<uint64_t()> get_disk_headroom_bytes;
  // Polled with it. Whether space is scarce while a snapshot retains deleted data. Requests then
  // wait for that space. May be null.
  std::function<bool()> is_freeing_disk_space;
  uint64_t cache_bytes = 128 * kMiB;
  // The objects, entries and writes of a batch that one task validates or applies, in some
  // milliseconds. The task also ends once it has written 512 bytes for each of these, and a batch
  // above that size is staged.
  int slice_record_count = 16384;
  LeaseTableOptions leases;
  PackOptions packs{};
  std::shared_ptr<storage::PackStore> pack_store{};  // Set by ServerPlatform::open_storage.
  raft::ReplicaOptions replica;  // The node sets its `shard_id`, `server_id` and `placement`.
  // Lets the simulator compute what each snapshot must hold. May be null.
  std::function<void(const CommittedBatch&)> on_batch_committed;
  // Off, because no command can read a snapshot. The simulator turns it on, since stored data can
  // hold snapshots. See journal/snapshots.md.
  bool may_create_snapshots = false;
  JobLauncher launch_job_worker;  // Without one, the node refuses jobs.
};

// One server's replica of one shard. It serves the connections of its runtime, whose service id is
// the shard id, until it is destroyed.
class ShardNode {
 public:
  virtual ~ShardNode() = default;

  [[nodiscard]] virtual bool is_leader() const = 0;
  // Has no effect unless `map` is newer.
  virtual void set_cluster_map(const proto::ClusterMap& map) = 0;
  // See Replica.
  [[nodiscard]] virtual bool is_removed() const = 0;
  // Whether its storage holds no change, not even in retired files.
  [[nodiscard]] virtual bool is_empty() const = 0;
  [[nodiscard]] virtual Result<void> declare_servers_lost(
      const std::vector<ServerId>& server_ids) = 0;
  [[nodiscard]] virtual std::vector<ServerId> get_awaited_server_ids() const = 0;
  virtual void begin_shutdown() = 0;
  virtual void set_placement_outdated(bool is_outdated) = 0;
  [[nodiscard]] virtual bool is_transferring_leadership() const = 0;
  [[nodiscard]] virtual proto::StoreHealth get_store_health() const = 0;
  // Includes the waiters and sessions. Absent unless this replica leads.
  [[nodiscard]] virtual std::optional<proto::ShardStatus> get_leader_status() const = 0;
};

// `runtime`, `log` and `store` must outlive the result.
[[nodiscard]] std::unique_ptr<ShardNode> make_shard_node(Runtime& runtime, storage::AppendLog& log,
                                                         storage::KeyValueStore& store,
                                                         ShardNodeOptions options);

}  // namespace epochfs::server
