#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "base/result.h"
#include "model/identifiers.h"
#include "proto/placement.pb.h"
#include "proto/raft.pb.h"
#include "proto/storage.pb.h"
#include "raft/replica_options.h"
#include "runtime/runtime.h"
#include "storage/append_log.h"
#include "storage/key_value_store.h"

namespace epochfs::raft {

// Keeps one KeyValueStore identical on all members of a shard, by applying the write batches of a
// Raft log. It stores its own state under keys that start with byte 0. Empty storage is valid: the
// replica bootstraps the group with the other members, or catches up from them.
//
// The leader moves the membership towards the placement: a new member catches up as a learner, and
// the voters then change one at a time.
class Replica {
 public:
  // No callback runs inside make_replica or propose_batch, and none may destroy the replica.
  struct Callbacks {
    // Delivery may lose, repeat and reorder messages.
    std::function<void(ServerId destination, proto::RaftMessage)> send_message;
    // This replica leads `term`, and its store holds every batch committed in earlier terms.
    std::function<void(uint64_t term)> on_leadership_acquired;
    // Pending proposals have an unknown outcome, and their callbacks are dropped. Runs before the
    // store applies any batch of another leader.
    std::function<void()> on_leadership_lost;
    // Optional. Replaces the messages, by destination, that the transport sends while the runtime
    // is busy (Connection::set_stall_message). They keep a long task from costing the leadership.
    std::function<void(const std::map<ServerId, proto::RaftMessage>&)> set_stall_messages;
    // Optional. The store, which is written in the background, has applied a batch.
    std::function<void()> on_batch_applied;
  };

  virtual ~Replica() = default;

  virtual void receive_message(proto::RaftMessage message) = 0;

  // Only between on_leadership_acquired and on_leadership_lost. `on_committed` runs, in order of
  // proposal, once the batch is committed and the store lags by less than a window. This also
  // proves that no later leader had been elected at the time of the proposal, so an empty batch
  // serves as a read barrier. `on_applied` follows, in the same order, once the batch is in the
  // store. Either may be null.
  virtual void propose_batch(proto::WriteBatch batch, Task on_committed, Task on_applied) = 0;

  // `placement` is of a later cluster map than the previous one.
  virtual void set_placement(proto::ShardPlacement placement) = 0;
  // Only a new group bootstraps.
  virtual void set_group_history(GroupHistory history) = 0;
  // Whether the group no longer counts on this replica, so that its storage may be erased.
  [[nodiscard]] virtual bool is_removed() const = 0;

  // A leader records a voter as absent after `delay` of silence, so that no restart waits for it.
  // Without a value, which is the default, it records none.
  virtual void set_absence_delay(std::optional<Duration> delay) = 0;
  // For some seconds, treats those of `server_ids` that are silent as if they had empty disks.
  // Fails if the other voters are no majority.
  [[nodiscard]] virtual Result<void> declare_servers_lost(
      const std::vector<ServerId>& server_ids) = 0;
  // Once this replica has had no leader for some seconds: the silent servers that it needs.
  [[nodiscard]] virtual std::vector<ServerId> get_awaited_server_ids() const = 0;
  [[nodiscard]] virtual const proto::ShardMembership& get_committed_membership() const = 0;

  // Ends a leadership of an earlier term, which may run on_leadership_lost. The next leader's term
  // exceeds `term`.
  virtual void skip_terms(uint64_t term) = 0;
  [[nodiscard]] virtual uint64_t get_commit_index() const = 0;
  // The index of the log's last entry of `term`, or a higher one if that entry is compacted.
  [[nodiscard]] virtual uint64_t find_last_index(uint64_t term) const = 0;

  // Reports that a connection from `peer_id` has closed. If that is the leader, the election does
  // not wait for the timeout. A follower is no longer healthy.
  virtual void suspect_peer(ServerId peer_id) = 0;
  // Hands the leadership to a healthy voter, if there is one, and never campaigns again.
  virtual void begin_shutdown() = 0;
  // Hands over while `is_outdated`, because only a leader that gets the placement can apply it.
  // It still campaigns if no other member leads.
  virtual void set_placement_outdated(bool is_outdated) = 0;
  [[nodiscard]] virtual bool is_transferring_leadership() const = 0;
  // Whether a sync or a write of the store has not finished for 10 s.
  [[nodiscard]] virtual bool has_stalled_disk() const = 0;

  // Sets the fields that describe the replication.
  [[nodiscard]] virtual proto::ShardReport make_report() const = 0;
  [[nodiscard]] virtual proto::StoreHealth get_store_health() const = 0;
  // See RaftMessage.process_id.
  [[nodiscard]] virtual uint64_t get_process_id() const = 0;
  [[nodiscard]] virtual std::optional<ServerId> get_leader_id() const = 0;
  // On a leader: the members, itself included, that answer, and have synced and applied the log.
  [[nodiscard]] virtual std::vector<ServerId> get_healthy_member_ids() const = 0;
  // Only where propose_batch is allowed, and dropped like its callbacks. Within about a second,
  // `on_done` receives the healthy members that have answered since this call, have synced a new
  // entry and are not absent. An earlier answer may come from a process whose disk has been
  // replaced since, and only a write shows that the disk of an idle member works.
  virtual void confirm_healthy_members(
      std::function<void(const std::vector<ServerId>&)> on_done) = 0;
};

// Whether `message` is large, or must stay behind large ones. Other messages should overtake those.
[[nodiscard]] bool is_bulk_message(const proto::RaftMessage& message);

// `runtime`, `log` and `store` must outlive the result.
[[nodiscard]] std::unique_ptr<Replica> make_replica(Runtime& runtime, storage::AppendLog& log,
                                                    storage::KeyValueStore& store,
                                                    ReplicaOptions options,
                                                    Replica::Callbacks callbacks);

}  // namespace epochfs::raft
