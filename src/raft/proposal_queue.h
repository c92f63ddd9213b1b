#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <deque>
#include <optional>

#include "proto/storage.pb.h"
#include "raft/leadership.h"
#include "runtime/runtime.h"

namespace epochfs::raft {

// The unfinished proposals of one leader, in order. An empty batch takes no log entry: it waits for
// the proposals before it and for one round of heartbeats.
class ProposalQueue {
 public:
  // Either callback may be null.
  void add_proposal(proto::WriteBatch batch, Task on_committed, Task on_applied);
  // Hands the new proposals to `leadership`, unless it is being transferred. It stops at the first
  // batch with writes for which `is_log_full` returns true.
  void submit_proposals(Leadership& leadership, absl::FunctionRef<bool()> is_log_full);
  // Returns the proposed batch that ends at `index`, which saves parsing it from the log.
  [[nodiscard]] std::optional<proto::WriteBatch> take_batch(uint64_t index);
  // Runs the callbacks that are due. They may add proposals.
  void finish_proposals(uint64_t committed_index, uint64_t applied_index, uint64_t confirmed_round);

 private:
  struct Proposal {
    proto::WriteBatch batch;
    Task on_committed;
    Task on_applied;
    uint64_t index = 0;  // 0 for an empty batch.
    uint64_t round = 0;  // 0 for any other.
  };

  std::deque<Proposal> new_proposals_;
  std::deque<Proposal> submitted_proposals_;
  std::deque<Proposal> committed_proposals_;
};

}  // namespace epochfs::raft
