#pragma once

#include <absl/container/btree_set.h>

#include <functional>
#include <map>
#include <memory>
#include <utility>
#include <vector>

#include "base/result.h"
#include "model/key.h"
#include "server/coordinator/session_context.h"

namespace epochfs::server {

// Checks that a restricted credential may still search the ancestors of the objects that a batch
// changes. An unmodified client commits its changes before it releases such an ancestor, so only a
// modified one fails. Verified directories are cached until the session releases one of them.
class AncestorCheck {
 public:
  using Callback = std::function<void(const Result<void>&)>;

  explicit AncestorCheck(SessionContext& session) : session_(session) {}

  void add_part(const proto::ValidateReply& reply);
  [[nodiscard]] bool has_unverified_directories() const { return !unrequested_ids_.empty(); }
  // Requires has_unverified_directories(). The caller must hold back the session's releases until
  // `on_done`, which runs in a later task and may destroy this object.
  void start_check(Callback on_done);
  [[nodiscard]] bool is_waiting() const { return !calls_.empty(); }
  // Caches nothing of the current batch, because a release has passed its check.
  void discard_results() { has_unleased_directory_ = true; }
  void reset_batch();

  void record_recall(ShardId shard_id, const proto::Recall& recall);
  void record_release(ShardId shard_id, uint64_t generation);
  // The session's own batch can move a verified directory beneath unverified ones.
  void record_commit(const proto::ChangeSet& part);

 private:
  void add_directory(InodeId directory_id);
  void request_ancestors();
  void handle_reply(ShardId shard_id, const proto::PeerReply& reply);

  SessionContext& session_;
  Callback on_done_;
  absl::btree_set<InodeId> verified_ids_;  // Includes the ancestors of each.
  // The ranges that each outstanding recall takes away, by shard and generation.
  std::map<std::pair<ShardId, uint64_t>, std::vector<KeyRange>> dropped_ranges_;
  // Of the current batch.
  absl::btree_set<InodeId> unrequested_ids_;
  absl::btree_set<InodeId> searchable_ids_;
  bool has_unleased_directory_ = false;
  std::map<ShardId, std::unique_ptr<PeerCall>> calls_;
};

}  // namespace epochfs::server
