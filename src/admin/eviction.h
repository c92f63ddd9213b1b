#pragma once

#include <vector>

#include "admin/admin_connection.h"

// The administrator's side of EvictionRequest (proto/session.proto).
namespace epochfs::admin {

struct SessionList {
  // Those that are not ended, and the evicted ones whose epochs are kept.
  std::vector<proto::SessionSummary> sessions;
  std::vector<ShardId> unanswered_shard_ids;  // Their sessions are missing.
};

struct EvictedEpochs {
  proto::ChangeSet net_effect;
  uint64_t epoch_count = 0;
  bool is_complete = false;  // False if edges that may have further epochs do not answer.
};

[[nodiscard]] Result<SessionList> list_sessions(AdminConnection& connection);
// Waits a few seconds for a recovery to finish, or to find its edges unreachable.
[[nodiscard]] Result<proto::SessionState> evict_session(AdminConnection& connection,
                                                        SessionId session_id);
// Reads and folds the epochs after the committed sequence of `state`, an evicted session.
[[nodiscard]] Result<EvictedEpochs> read_evicted_epochs(AdminConnection& connection,
                                                        const proto::SessionState& state);
[[nodiscard]] Result<void> discard_evicted_epochs(AdminConnection& connection,
                                                  SessionId session_id);

}  // namespace epochfs::admin
