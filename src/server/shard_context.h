#pragma once

#include <cstdint>
#include <functional>
#include <memory>

#include "model/identifiers.h"
#include "proto/cluster.pb.h"
#include "proto/peer.pb.h"
#include "runtime/runtime.h"
#include "storage/record_store.h"

namespace epochfs::server {

struct PackContext;

// A generation is the term followed by a counter of this many bits.
inline constexpr unsigned kGenerationCounterBits = 40;

// Sends the reply to a request, once everything written before the call is committed. May be
// called later, once, or never.
using PeerResponder = std::function<void(proto::PeerReply)>;

// Destroying it abandons the call. Its own callback may destroy it.
class PeerCall {
 public:
  virtual ~PeerCall() = default;
};

// What the services of a shard's leader share, for one term. Services are created when the term
// starts, load their state from the records, and are destroyed when it ends.
//
// Only the leader runs file system logic. A service changes its memory and the records at once and
// ahead of the commit; the context replicates the resulting writes, and holds back every output
// until the writes before it are committed. All writes of one task commit atomically.
class ShardContext {
 public:
  virtual ~ShardContext() = default;

  [[nodiscard]] virtual Runtime& get_runtime() = 0;
  [[nodiscard]] virtual storage::RecordStore& get_records() = 0;
  // The content may be replaced between tasks. Servers and shards are only ever appended.
  [[nodiscard]] virtual const proto::ClusterMap& get_cluster_map() const = 0;
  [[nodiscard]] virtual ShardId get_shard_id() const = 0;
  [[nodiscard]] virtual uint64_t get_term() const = 0;
  // Null while the term starts, and for a shard without a pack store.
  [[nodiscard]] virtual PackContext* find_pack_context() { return nullptr; }

  // Runs `task`, in order of registration, once all earlier writes are committed and a quorum has
  // confirmed this term since the call. Writes are replicated even without such a call.
  virtual void run_after_commit(Task task) = 0;

  // Sends `request` to the leader of `shard_id`, which may be this one, once all earlier writes are
  // committed. Repeats it across failures until a reply arrives. A shard handles a request only
  // after the unabandoned calls that were made to it earlier, and never after a request from a
  // later term of this shard.
  [[nodiscard]] virtual std::unique_ptr<PeerCall> call_shard(
      ShardId shard_id, proto::PeerRequest request,
      std::function<void(proto::PeerReply)> on_reply) = 0;
};

}  // namespace epochfs::server
