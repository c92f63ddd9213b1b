#include "server/snapshot/snapshot_space.h"

#include <algorithm>
#include <utility>

#include "base/probe.h"

namespace epochfs::server {

uint64_t SnapshotSpace::get_live_bytes() const {
  return (ledger_.get_used_space() - Space{state_.get_total_bytes()}).bytes;
}

// Each record of the snapshot is live or retained by a later one, and is saved for it at most once.
void SnapshotSpace::reserve_space(SnapshotNumber number,
                                  const std::function<void(bool is_reserved)>& on_done) {
  if (number <= state_.get_reserved_number() || !state_.contains_snapshot(number)) {
    on_done(number <= state_.get_reserved_number());
    return;
  }
  uint64_t needed_bytes = get_live_bytes();
  for (const auto& [later_number, size_bytes] : state_.get_retained_bytes()) {
    needed_bytes += later_number > number ? size_bytes : 0;
  }
  const SnapshotNumber previous_number = state_.get_reserved_number();
  const uint64_t missing_bytes = needed_bytes - std::min(needed_bytes, state_.get_reserved_bytes());
  request_space(
      reservation_requester_, missing_bytes, missing_bytes,
      [=, this](uint64_t granted_bytes) {
        if (state_.get_reserved_number() == previous_number) {
          state_.set_reservation(
              number, std::min(needed_bytes, state_.get_reserved_bytes() + granted_bytes));
        }
      },
      [=, this] {
        if (state_.get_reserved_number() < previous_number) {
          reserve_space(number, on_done);  // The previous reservation has ended meanwhile.
        } else {
          on_done(state_.get_reserved_number() == number);
        }
      });
}

void SnapshotSpace::obtain_headroom(Task on_done) { request_headroom(0, std::move(on_done)); }

void SnapshotSpace::refill_headroom() {
  const uint64_t headroom_bytes = state_.get_headroom_bytes();
  if (state_.find_newest_snapshot() <= state_.get_reserved_number() ||
      headroom_bytes > full_headroom_bytes_) {
    full_headroom_bytes_ = headroom_bytes;
  } else if (headroom_bytes < full_headroom_bytes_ / 8 * 7 && !headroom_requester_.is_waiting) {
    PROBE("snapshot.headroom_refilled");
    request_headroom(full_headroom_bytes_ - headroom_bytes, [] {});
  }
}

// The ledger grants a share of what is available. Adding that up would starve the sessions.
void SnapshotSpace::request_headroom(uint64_t required_bytes, Task on_done) {
  request_space(
      headroom_requester_, required_bytes,
      std::min(get_live_bytes() + kMinHeadroomBytes, kMaxHeadroomBytes),
      [this, required_bytes](uint64_t granted_bytes) {
        state_.set_headroom_bytes(
            std::max(granted_bytes, state_.get_headroom_bytes() + required_bytes));
      },
      [this, on_done = std::move(on_done)] {
        full_headroom_bytes_ = state_.get_headroom_bytes();
        on_done();
      });
}

void SnapshotSpace::reduce_headroom() {
  const uint64_t size_bytes = state_.get_headroom_bytes();
  full_headroom_bytes_ = std::min(size_bytes, std::max(size_bytes / 8, kMinHeadroomBytes));
  state_.set_headroom_bytes(full_headroom_bytes_);
  state_.store_changes(ledger_);
}

bool SnapshotSpace::relieve_shortage(SessionId session_id) {
  if (state_.find_deleted_snapshot() != 0) {
    return true;
  }
  const SnapshotNumber number = state_.get_expendable_number();
  // A reservation may be impossible even without any snapshot.
  if (!state_.contains_snapshot(number) || session_id == reservation_requester_.session_id) {
    return false;
  }
  if (expiry_call_ == nullptr) {
    proto::PeerRequest request;
    request.set_expired_snapshot_number(number);
    expiry_call_ = context_.call_shard(kRootShardId, std::move(request),
                                       [this](const proto::PeerReply&) { expiry_call_.reset(); });
  }
  return true;
}

// The grant is consumed in the task that issues it, so the ledger never recalls it.
void SnapshotSpace::request_space(Requester& requester, uint64_t required_bytes,
                                  uint64_t desired_bytes,
                                  std::function<void(uint64_t granted_bytes)> on_granted,
                                  Task on_done) {
  requester.lifetime.cancel_callbacks();
  requester.is_waiting = true;
  ledger_.end_session(requester.session_id);
  const Task finish_request =
      requester.lifetime.guard_callback([this, &requester, on_done = std::move(on_done)] {
        requester.is_waiting = false;
        ledger_.end_session(requester.session_id);
        on_done();
      });
  proto::SpaceRequest request;
  request.mutable_required_total()->set_bytes(required_bytes);
  request.mutable_desired_total()->set_bytes(desired_bytes);
  request.set_reservation_bytes(required_bytes);
  ledger_.handle_space_request(requester.session_id, request,
                               [this, &requester, required_bytes, finish_request,
                                on_granted = std::move(on_granted)](const proto::PeerReply&) {
                                 const Space granted =
                                     ledger_.get_unused_grant(requester.session_id);
                                 ledger_.consume_grant(requester.session_id, granted);
                                 if (granted.bytes >= required_bytes) {
                                   on_granted(granted.bytes);
                                 }
                                 state_.store_changes(ledger_);
                                 context_.get_runtime().post_task(finish_request);
                               });
}

}  // namespace epochfs::server
