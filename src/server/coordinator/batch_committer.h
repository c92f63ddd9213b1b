#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <tuple>

#include "base/result.h"
#include "server/coordinator/batch_parts.h"
#include "server/coordinator/cycle_check.h"
#include "server/coordinator/entitlement_balance.h"
#include "server/coordinator/outbox.h"
#include "server/coordinator/session_context.h"

namespace epochfs {

// Validates one batch at a time on every shard that it touches, then applies the home part, stores
// the others in the outbox and advances the watermark, all in one task. A rejected batch changes
// nothing. Destroying the committer abandons the batch.
class BatchCommitter {
 public:
  using Callback = std::function<void(const Result<void>&)>;

  BatchCommitter(SessionContext& session, Outbox& outbox) : session_(session), outbox_(outbox) {}

  // Returns the outcome, unless other shards must validate: then `on_done` receives it later. A
  // success is durable once the writes so far are committed. Requires !is_validating().
  [[nodiscard]] std::optional<Result<void>> commit_batch(proto::ChangeSet batch, Callback on_done);

  [[nodiscard]] bool is_validating() const { return !parts_.empty(); }
  // Whether a release on `shard_id` could invalidate the batch after its validation.
  [[nodiscard]] bool is_validating_remotely(ShardId shard_id) const;

 private:
  using Link = std::tuple<InodeId, InodeId, proto::FileType>;  // Parent, child and child type.

  [[nodiscard]] bool is_recovery() const;
  // Starts the check that a restricted credential needs. Fails if it can decide at once.
  Result<void> start_cycle_check();
  void request_validation(ShardId shard_id, const proto::ChangeSet& part);
  void handle_validation(ShardId shard_id, const proto::PeerReply& reply);
  // Finishes the batch, unless `result` is a success and further checks are pending.
  void handle_check_result(Result<void> result);
  Result<void> add_validation(ShardId shard_id, const proto::ValidateReply& reply);
  Result<void> validate_and_apply_home_part();
  void reset_batch();

  SessionContext& session_;
  Outbox& outbox_;
  Callback on_done_;
  BatchParts parts_;
  Sequence last_sequence_ = 0;
  std::map<Link, int64_t> imbalances_;  // Only those that are not zero.
  EntitlementBalance entitlements_;
  std::map<ShardId, std::unique_ptr<PeerCall>> validation_calls_;
  std::optional<CycleCheck> cycle_check_;  // While it is pending.
  bool depends_on_ancestors_ = false;
};

}  // namespace epochfs
