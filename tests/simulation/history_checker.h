#pragma once

#include <cstdint>
#include <map>
#include <utility>

#include "base/result.h"
#include "simulated_cluster/snapshot_content.h"
#include "simulation/history.h"

namespace epochfs {

struct SnapshotFacts {
  uint64_t number = 0;
  std::map<SessionId, Sequence> last_sequences;  // Of the mutations that it must hold.
  SnapshotContent content;
};

using CommitTimes = std::map<std::pair<SessionId, Sequence>, Duration>;

struct HistoryFacts {
  // The final watermark of each session. A mutation after it is lost.
  std::map<SessionId, Sequence> committed_sequences;
  uint64_t capacity_bytes = 0;  // 0 if space cannot run out.
  bool is_credential_restricted = false;
  bool is_loss_permitted = true;  // False if no client was unreachable for as long as its lease.
  // Of the sessions that were recovered from their edges, which hold no pending mutation.
  std::map<SessionId, Sequence> expiry_sequences;
  bool may_retain_space = false;  // Snapshots may cause ENOSPC for any growth.
  std::vector<SnapshotFacts> snapshots;
  std::map<SessionId, Duration> expiry_times{};
  CommitTimes commit_times;  // A mutation without an entry counts as committed at once.
};

// Checks the promises:
//
// P1: No mutation is lost that a save, or the status, reported as saved.
// P2, P3, P4: Each answer is that of one sequential file system which holds exactly the earlier
//   mutations that are not lost, and the answering session's own lost ones.
// P3, P4: After a loss, a client reports it exactly and accepts nothing until it is acknowledged.
//   Without a loss, it reports none.
// P5: The accepted state fits the capacity, and only growth fails with ENOSPC.
// Each snapshot equals a sequential file system that has applied only its mutations.
[[nodiscard]] Result<void> check_history(const History& history, const HistoryFacts& facts);

}  // namespace epochfs
