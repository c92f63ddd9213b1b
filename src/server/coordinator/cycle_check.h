#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "base/result.h"
#include "server/coordinator/batch_parts.h"
#include "server/shard_context.h"

namespace epochfs::server {

// Checks that a batch leaves no directory inside itself. It follows the resulting parents up to the
// root, and requires the session's lease on each, so that no other session moves one meanwhile.
// The caller must hold back the session's releases until the batch is committed.
class CycleCheck {
 public:
  using Callback = std::function<void(const Result<void>&)>;

  // `on_done` may destroy this object.
  CycleCheck(ShardContext& context, SessionId session_id, Callback on_done)
      : context_(context), session_id_(session_id), on_done_(std::move(on_done)) {}

  // Returns the outcome, unless shards must be asked: then `on_done` receives it later.
  [[nodiscard]] std::optional<Result<void>> check_batch(const BatchParts& parts);

 private:
  std::optional<Result<void>> follow_parents();
  void handle_reply(ShardId shard_id, const proto::PeerReply& reply);

  ShardContext& context_;
  SessionId session_id_;
  Callback on_done_;
  absl::btree_map<InodeId, InodeId> ancestor_ids_;  // Some ancestor of each directory.
  std::vector<InodeId> changed_ids_;                // Existing directories, which may have moved.
  absl::btree_set<InodeId> requested_ids_;
  std::map<ShardId, std::unique_ptr<PeerCall>> calls_;
};

}  // namespace epochfs::server
