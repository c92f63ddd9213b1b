#pragma once

#include <functional>
#include <memory>

#include "base/lifetime.h"
#include "server/shard_context.h"
#include "server/snapshot/snapshot_state.h"

namespace epochfs::server {

// Obtains the reservation and the headroom of a shard's snapshots from its ledger, as if they were
// sessions, and gives up space in a shortage.
class SnapshotSpace {
 public:
  SnapshotSpace(ShardContext& context, SpaceLedger& ledger, SnapshotState& state)
      : context_(context),
        ledger_(ledger),
        state_(state),
        full_headroom_bytes_(state.get_headroom_bytes()) {}

  // Each of these two abandons its earlier call.
  void reserve_space(SnapshotNumber number, const std::function<void(bool is_reserved)>& on_done);
  void obtain_headroom(Task on_done);
  // Must follow writes. Replaces the headroom that they have consumed.
  void refill_headroom();
  void reduce_headroom();
  // Precedes the refusal of a space request. Returns whether snapshots are about to free space.
  [[nodiscard]] bool relieve_shortage(SessionId session_id);

 private:
  struct Requester {
    SessionId session_id = 0;
    Lifetime lifetime{};
    bool is_waiting = false;
  };

  // `on_granted` adds the space to the state, if it is at least `required_bytes`.
  void request_space(Requester& requester, uint64_t required_bytes, uint64_t desired_bytes,
                     std::function<void(uint64_t granted_bytes)> on_granted, Task on_done);
  void request_headroom(uint64_t required_bytes, Task on_done);
  [[nodiscard]] uint64_t get_live_bytes() const;

  ShardContext& context_;
  SpaceLedger& ledger_;
  SnapshotState& state_;
  // No shard can be the home of these ids.
  Requester reservation_requester_{UINT64_MAX};
  Requester headroom_requester_{UINT64_MAX - 1};
  uint64_t full_headroom_bytes_;  // After the latest request.
  std::unique_ptr<PeerCall> expiry_call_;
};

}  // namespace epochfs::server
