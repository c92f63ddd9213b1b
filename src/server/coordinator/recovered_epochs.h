#pragma once

#include <cstddef>
#include <deque>

#include "base/result.h"
#include "model/identifiers.h"
#include "proto/edge.pb.h"
#include "proto/model.pb.h"
#include "server/slice_limits.h"

namespace epochfs::server {

// The consecutive epochs that recovery has read from the edges and not yet committed. They are
// committed in folded runs, because each batch that touches another shard costs a round trip. A
// rejected run is bisected down to its first invalid epoch.
class RecoveredEpochs {
 public:
  explicit RecoveredEpochs(Sequence committed_sequence) : end_sequence_(committed_sequence) {}

  [[nodiscard]] bool is_empty() const { return epochs_.empty(); }
  // Requires !is_empty().
  [[nodiscard]] bool is_first_epoch_unbacked() const { return epochs_.front().is_unbacked(); }
  // The last sequence number of the epochs added so far.
  [[nodiscard]] Sequence get_end_sequence() const { return end_sequence_; }
  // Ignores an epoch that does not start right after get_end_sequence().
  void add_epoch(proto::EdgeEpoch epoch);

  // Folds the first epoch and its successors within `limits`. Fails if the first is malformed.
  // Requires !is_empty().
  [[nodiscard]] Result<proto::ChangeSet> fold_next_run(const SliceLimits& limits);
  void remove_committed_run();
  // Makes the next run shorter than the rejected one. Returns false if that had a single epoch.
  [[nodiscard]] bool shorten_rejected_run();

 private:
  std::deque<proto::EdgeEpoch> epochs_;
  Sequence end_sequence_;
  size_t run_length_ = 0;
  size_t max_run_length_ = 4096;
};

}  // namespace epochfs::server
