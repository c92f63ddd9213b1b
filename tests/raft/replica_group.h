#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>

#include "raft/batch_history.h"
#include "raft/replica.h"
#include "support/memory_append_log.h"
#include "support/memory_key_value_store.h"
#include "support/simulated_world.h"

namespace epochfs::raft {

struct ReplicaDisk {
  MemoryLogDisk log;
  MemoryStoreDisk store;
  std::optional<proto::ShardPlacement> placement;  // Absent for the initial one.
  bool has_replica = false;
  bool has_retired_files = false;
};

struct ReplicaGroupOptions {
  uint64_t seed = 1;
  uint32_t member_count = 3;
  uint32_t spare_count = 0;  // Further servers, which start without a replica.
  ReplicaOptions replica;    // The group fills in the ids.
  std::optional<Duration> absence_delay;
  MemoryLogOptions log;
  Duration max_background_delay = std::chrono::milliseconds(2);
};

// Limits so low that a few batches cause fragments, cache misses, compaction and snapshots.
[[nodiscard]] ReplicaOptions make_small_replica_options();

// Replicas with the ids 0, 1, ... in simulated time. At all times it checks that a term has one
// leader, that all members apply the same batches, and that callbacks are ordered and not stale.
class ReplicaGroup {
 public:
  // Sees each message when it is sent, may change it, and returns whether it is delivered.
  using MessageFilter = std::function<bool(ServerId destination, proto::RaftMessage& message)>;

  struct NetworkFaults {
    uint64_t loss_percent = 0;
    uint64_t duplicate_percent = 0;
    uint64_t delay_percent = 0;  // Later messages overtake a delayed one.
    Duration max_delay = {};
  };

  // Starts all members with empty disks.
  explicit ReplicaGroup(ReplicaGroupOptions options);

  // Does nothing for a server that has no replica, and none by its placement.
  void start_member(ServerId member_id);
  // Loses a random part of the unsynced writes.
  void crash_member(ServerId member_id);
  void crash_all_members();
  [[nodiscard]] ReplicaDisk copy_disk(ServerId member_id);
  // The member has crashed.
  void replace_disk(ServerId member_id, ReplicaDisk disk);

  // Acts as `epochfs admin declare-lost`. Returns whether a leader has recorded them as absent.
  [[nodiscard]] bool declare_members_lost(const std::vector<ServerId>& member_ids);
  // Runs the world until a leader has committed exactly these absent voters, and its followers
  // know.
  [[nodiscard]] bool wait_for_absent_members(const std::vector<ServerId>& member_ids);

  // Acts as the placement controller from now on: the servers learn each placement after a random
  // delay, and create and erase their replicas accordingly.
  void move_replicas(const std::vector<ServerId>& target_ids);
  [[nodiscard]] const proto::ShardPlacement& get_placement() const { return placement_; }
  // Runs the world until the targets are running voters, and the other servers have no replica.
  [[nodiscard]] bool wait_for_placement();
  // Whether the server's disk holds the latest placement and no replica.
  [[nodiscard]] bool is_spare(ServerId member_id) const;

  void set_message_filter(MessageFilter filter) { filter_ = std::move(filter); }
  // Replaces the filter with one that separates `member_ids` from the other members.
  void isolate_members(std::set<ServerId> member_ids);
  void set_network_faults(NetworkFaults faults) { faults_ = faults; }

  void propose_batch(ServerId leader_id, uint64_t value_bytes, Task on_applied = {});
  void propose_barrier(ServerId leader_id, Task on_applied = {});

  // These run the world, and return false or std::nullopt on a timeout.
  [[nodiscard]] std::optional<ServerId> wait_for_leader();
  [[nodiscard]] bool commit_batches(uint64_t batch_count, uint64_t value_bytes = 10);
  // Waits until every running member is healthy and holds exactly the history's contents.
  [[nodiscard]] bool wait_for_convergence();

  // The serving leader of the highest term.
  [[nodiscard]] std::optional<ServerId> find_leader() const;
  [[nodiscard]] bool is_serving(ServerId member_id) const;
  [[nodiscard]] bool is_running(ServerId member_id) const;
  [[nodiscard]] size_t get_leader_term_count() const { return leader_ids_by_term_.size(); }
  [[nodiscard]] uint64_t get_batch_number(ServerId member_id) const;
  [[nodiscard]] Replica& get_replica(ServerId member_id);
  [[nodiscard]] MemoryKeyValueStore& get_store(ServerId member_id) {
    return members_[member_id].running->store;
  }
  [[nodiscard]] MemoryAppendLog& get_log(ServerId member_id) {
    return members_[member_id].running->log;
  }
  [[nodiscard]] SimulatedProcess& get_process(ServerId member_id);
  [[nodiscard]] const BatchHistory& get_history() const { return history_; }
  [[nodiscard]] SimulatedWorld& get_world() { return world_; }

 private:
  struct RunningMember {
    RunningMember(Runtime& runtime, ReplicaDisk& disk, MemoryLogOptions options,
                  BatchHistory& history)
        : log(runtime, disk.log, options), store(disk.store), checked_store(store, history) {}

    MemoryAppendLog log;
    MemoryKeyValueStore store;
    CheckedStore checked_store;
    std::unique_ptr<Replica> replica;
    uint64_t serving_term = 0;
    uint64_t proposed_batch_number = 0;
    uint64_t proposal_count = 0;
    uint64_t finished_proposal_count = 0;
  };

  struct Member {
    SimulatedProcess& process;
    ReplicaDisk disk;
    std::unique_ptr<RunningMember> running;
  };

  Replica::Callbacks make_callbacks(ServerId member_id);
  void advance_placement();
  void deliver_placement(ServerId member_id, const proto::ShardPlacement& placement);
  void record_leader(uint64_t term, ServerId leader_id);
  void send_message(ServerId destination, proto::RaftMessage message);
  void deliver_message(ServerId destination, proto::RaftMessage message);
  void submit_proposal(ServerId leader_id, proto::WriteBatch batch, Task on_applied);
  void simulate_power_loss(ReplicaDisk& disk);
  [[nodiscard]] bool has_converged() const;

  ReplicaGroupOptions options_;
  SimulatedWorld world_;
  BatchHistory history_;
  std::deque<Member> members_;
  proto::ShardPlacement placement_;
  uint64_t map_version_ = 0;
  MessageFilter filter_;
  NetworkFaults faults_;
  std::map<uint64_t, ServerId> leader_ids_by_term_;
};

}  // namespace epochfs::raft
