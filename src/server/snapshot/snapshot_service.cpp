#include "server/snapshot/snapshot_service.h"

#include <utility>

namespace epochfs::server {

void SnapshotService::observe_number(SnapshotNumber number) {
  state_.raise_last_number(number);
  state_.store_changes(ledger_);
}

void SnapshotService::handle_sync(const proto::SnapshotSyncRequest& request,
                                  const PeerResponder& responder) {
  const auto send_report = [this, catalog = request.catalog(), responder](bool has_space = true) {
    proto::PeerReply reply;
    proto::SnapshotReport& report = *reply.mutable_snapshot_report();
    report.set_lacks_space(!has_space);
    const auto& retained_bytes = state_.get_retained_bytes();
    for (const proto::Snapshot& snapshot : catalog.snapshots()) {
      if (const SnapshotNumber number = snapshot.number(); state_.contains_snapshot(number)) {
        proto::SnapshotUsage& usage = *report.add_snapshots();
        usage.set_number(number);
        usage.set_retained_bytes(retained_bytes.contains(number) ? retained_bytes.at(number) : 0);
      }
    }
    responder(std::move(reply));
  };
  state_.apply_catalog(request.catalog());
  state_.store_changes(ledger_);
  on_deleted_();
  if (request.needs_headroom()) {
    space_.obtain_headroom(send_report);
  } else if (request.reserved_number() != 0) {
    space_.reserve_space(request.reserved_number(), send_report);
  } else {
    send_report();
  }
}

}  // namespace epochfs::server
