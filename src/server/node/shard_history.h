#pragma once

#include <map>
#include <memory>
#include <optional>

#include "base/result.h"
#include "raft/replica.h"
#include "server/shard_context.h"

namespace epochfs::server {

// Detects that this shard, or one that its sessions have used, was restored from an earlier copy.
//
// A leader's messages carry its position in the shard's history. Clients and other shards present
// the latest one when they connect again. The shard records a random id and the last log index of
// each term, so it can tell whether its state still follows from that position. It also stores the
// position of each other shard whose state its sessions rely on. If such a state is lost, all
// positions that this shard has sent to clients become invalid.
class ShardHistory {
 public:
  // `on_peer_loss` runs once the invalidation of the clients' positions is committed.
  ShardHistory(ShardContext& context, const raft::Replica& replica, Task on_peer_loss)
      : context_(context), replica_(replica), on_peer_loss_(std::move(on_peer_loss)) {}

  // Records the term and contacts the other shards. Call it once, before any other method.
  void start_term();

  // Absent until the term's record is committed.
  [[nodiscard]] std::optional<proto::HistoryPosition> get_position() const;
  // A deposed leader lacks the later terms, so a negative answer of these two holds only after the
  // next commit.
  [[nodiscard]] bool contains_position(const proto::HistoryPosition& position) const;
  [[nodiscard]] Result<void> check_client_position(const proto::HistoryPosition& position) const;

  [[nodiscard]] std::optional<proto::HistoryPosition> find_peer_position(ShardId shard_id) const;
  void store_peer_position(ShardId shard_id, const proto::HistoryPosition& position);
  // `shard_id` has lost the state at the stored position.
  void record_peer_loss(ShardId shard_id);
  void handle_ping(const proto::PeerPing& ping);

 private:
  void store_term(Task on_committed);

  ShardContext& context_;
  const raft::Replica& replica_;
  Task on_peer_loss_;
  // The record of this term, as written and as committed. Neither has an index.
  proto::HistoryPosition term_;
  std::optional<proto::HistoryPosition> committed_term_;
  std::map<ShardId, std::unique_ptr<PeerCall>> first_pings_;
  std::map<ShardId, std::unique_ptr<PeerCall>> answering_pings_;
};

}  // namespace epochfs::server
