#pragma once

#include <map>
#include <memory>
#include <utility>

#include "server/coordinator/session_context.h"

namespace epochfs::server {

// Stores the committed parts of one session until their shards have applied them. A shard handles
// each part before any later call to it.
class Outbox {
 public:
  // Resumes the stored parts. `on_part_applied` runs after each part is removed.
  Outbox(SessionContext& session, Task on_part_applied);

  void add_part(ShardId shard_id, proto::ChangeSet change_set);
  [[nodiscard]] bool is_empty() const { return calls_.empty(); }
  [[nodiscard]] bool has_parts(ShardId shard_id) const;

 private:
  void send_part(ShardId shard_id, proto::BatchPart part);
  [[nodiscard]] std::string make_key(ShardId shard_id, Sequence last_sequence) const;

  SessionContext& session_;
  Task on_part_applied_;
  std::map<std::pair<ShardId, Sequence>, std::unique_ptr<PeerCall>> calls_;
};

}  // namespace epochfs::server
