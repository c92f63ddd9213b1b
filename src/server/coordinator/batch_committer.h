#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <utility>

#include "base/lifetime.h"
#include "base/result.h"
#include "runtime/timer.h"
#include "server/coordinator/ancestor_check.h"
#include "server/coordinator/batch_parts.h"
#include "server/coordinator/cycle_check.h"
#include "server/coordinator/entitlement_balance.h"
#include "server/coordinator/outbox.h"
#include "server/coordinator/session_context.h"
#include "server/link_balance.h"

namespace epochfs::server {

// Validates one batch at a time on every shard that it touches, then passes the parts to the outbox
// and advances the watermark in one task. A rejected batch changes nothing. A part with many
// records is validated in slices. A large batch is staged in the outbox first, one chunk in each
// turn of the CommitScheduler. Destroying the committer abandons the batch.
//
// A batch *stalls* while another shard does not answer its checks. Its leases may then be lowered,
// so that the outage blocks no recall on the other shards, and it is validated again afterwards.
class BatchCommitter {
 public:
  using Callback = std::function<void(const Result<void>&)>;

  // `on_stalled` runs periodically during a stall.
  BatchCommitter(SessionContext& session, Outbox& outbox, Task on_stalled)
      : session_(session), outbox_(outbox), on_stalled_(std::move(on_stalled)) {}
  BatchCommitter(const BatchCommitter&) = delete;
  BatchCommitter& operator=(const BatchCommitter&) = delete;
  ~BatchCommitter();

  // Returns the outcome, unless that takes several tasks: then `on_done` receives it later. A
  // success is durable once the writes so far are committed. `size_bytes` is the serialized size of
  // `batch`. Requires !is_validating().
  [[nodiscard]] std::optional<Result<void>> commit_batch(proto::ChangeSet batch,
                                                         uint64_t size_bytes, Callback on_done);

  [[nodiscard]] bool is_validating() const { return parts_ != nullptr; }
  // Whether a release on `shard_id` could invalidate the batch after its validation.
  [[nodiscard]] bool depends_on_leases(ShardId shard_id) const;
  [[nodiscard]] bool is_stalled() const;
  // Call it for each recall of an active session. The shard repeats them.
  void record_recall(ShardId shard_id, const proto::Recall& recall);
  // Whether the batch is stalled, and is known to change no object of that recall.
  [[nodiscard]] bool admits_release(ShardId shard_id, uint64_t generation) const {
    return is_stalled() && unrelated_recall_ids_.contains({shard_id, generation});
  }
  // Must precede the lowering of such a lease. Requires is_stalled(). The batch of a recovery then
  // fails with EAGAIN, because its next validation must follow the replies to the revocations.
  void invalidate_checks();
  [[nodiscard]] AncestorCheck& get_ancestor_check() { return ancestor_check_; }

 private:
  static constexpr Duration kMinStallTimeout = std::chrono::seconds(2);

  // Returns std::nullopt if the batch continues in later tasks.
  std::optional<Result<void>> start_checks();
  void repeat_checks();
  // Starts the check that a restricted credential needs. Fails if it can decide at once.
  Result<void> start_cycle_check();
  void request_validation(ShardId shard_id, const proto::ChangeSet& part);
  void handle_validation(ShardId shard_id, const proto::PeerReply& reply);
  void start_home_validation(const proto::ChangeSet& part);
  [[nodiscard]] bool has_pending_checks() const;
  // Finishes the batch, unless `result` is a success and further checks are pending.
  void handle_check_result(const Result<void>& result);
  void finish_batch(const Result<void>& result);
  Result<void> add_validation(ShardId shard_id, const proto::ValidateReply& reply);
  // Returns std::nullopt if the batch continues in later tasks.
  std::optional<Result<void>> validate_and_commit();
  [[nodiscard]] bool needs_staging() const;
  void start_staging();
  void stage_next_chunk(uint64_t offset);
  void commit_parts();
  void reset_checks();
  void reset_batch();

  SessionContext& session_;
  Outbox& outbox_;
  Task on_stalled_;
  Callback on_done_;
  std::shared_ptr<BatchParts>
      parts_;  // Shared with slices and background work, which only read it.
  Sequence last_sequence_ = 0;
  uint64_t object_count_ = 0;
  uint64_t size_bytes_ = 0;
  LinkBalance links_;
  EntitlementBalance entitlements_;
  std::map<ShardId, std::unique_ptr<PeerCall>> validation_calls_;
  std::optional<CycleCheck> cycle_check_;  // While it is pending.
  AncestorCheck ancestor_check_{session_};
  bool depends_on_ancestors_ = false;
  bool is_home_part_sliced_ = false;  // Its validation and the commit are separate tasks.
  bool is_home_validation_pending_ = false;
  std::map<ShardId, std::string> unstaged_parts_;                // Each is a serialized BatchPart.
  std::set<std::pair<ShardId, uint64_t>> unrelated_recall_ids_;  // With their generations.
  bool is_late_ = false;  // The checks have taken `stall_timeout_`.
  bool are_checks_outdated_ = false;
  // Doubles with each repetition, so that the checks of a slow shard eventually pass.
  Duration stall_timeout_ = kMinStallTimeout;
  Timer stall_timer_{session_.leader.get_runtime()};
  Lifetime batch_lifetime_;
};

}  // namespace epochfs::server
