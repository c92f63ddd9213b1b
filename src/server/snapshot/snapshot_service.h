#pragma once

#include "server/snapshot/snapshot_space.h"

namespace epochfs::server {

// A shard's part in the snapshots that the root shard's SnapshotController directs.
class SnapshotService {
 public:
  // `on_deleted` must start the erasure of deleted snapshots.
  SnapshotService(ShardContext& context, SpaceLedger& ledger, SnapshotState& state, Task on_deleted)
      : ledger_(ledger),
        state_(state),
        space_(context, ledger, state),
        on_deleted_(std::move(on_deleted)) {}

  [[nodiscard]] const SnapshotState& get_state() const { return state_; }
  [[nodiscard]] SnapshotSpace& get_space() { return space_; }

  // From now on, the batches that the shard commits are not in the snapshots up to `number`.
  void observe_number(SnapshotNumber number);
  // The responder must wait for `drained_number`.
  void handle_sync(const proto::SnapshotSyncRequest& request, const PeerResponder& responder);

 private:
  SpaceLedger& ledger_;
  SnapshotState& state_;
  SnapshotSpace space_;
  Task on_deleted_;
};

}  // namespace epochfs::server
