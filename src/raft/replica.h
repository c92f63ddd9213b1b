#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "model/identifiers.h"
#include "proto/raft.pb.h"
#include "proto/storage.pb.h"
#include "raft/replica_options.h"
#include "runtime/runtime.h"
#include "storage/append_log.h"
#include "storage/key_value_store.h"

namespace epochfs {

// Keeps one KeyValueStore identical on all members of a shard, by applying the write batches of a
// Raft log. It stores its own state under keys that start with byte 0. Empty storage is valid: the
// replica founds the group with the other members, or catches up from them.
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
  };

  virtual ~Replica() = default;

  virtual void receive_message(proto::RaftMessage message) = 0;

  // Only between on_leadership_acquired and on_leadership_lost. `on_applied` runs, in order of
  // proposal, once the batch is committed and in the store. This also proves that no later leader
  // had been elected at the time of the proposal, so an empty batch serves as a read barrier.
  virtual void propose_batch(proto::WriteBatch batch, Task on_applied) = 0;

  [[nodiscard]] virtual std::optional<ServerId> get_leader_id() const = 0;
  // On a leader: the members, itself included, that answer and have caught up.
  [[nodiscard]] virtual std::vector<ServerId> get_healthy_member_ids() const = 0;
};

// `runtime`, `log` and `store` must outlive the result.
[[nodiscard]] std::unique_ptr<Replica> make_replica(Runtime& runtime, AppendLog& log,
                                                    KeyValueStore& store, ReplicaOptions options,
                                                    Replica::Callbacks callbacks);

}  // namespace epochfs
