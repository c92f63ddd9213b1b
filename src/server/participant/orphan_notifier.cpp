#include "server/participant/orphan_notifier.h"

#include <chrono>
#include <optional>
#include <utility>

#include "base/probe.h"

namespace epochfs::server {
namespace {

constexpr int kOrphansPerStep = 1024;
constexpr Duration kStepInterval = std::chrono::milliseconds(100);
constexpr Duration kPassInterval = std::chrono::seconds(2);

}  // namespace

OrphanNotifier::OrphanNotifier(ShardContext& context, const MarkerSet& orphans,
                               const LeaseTable& leases, ExpiryHandler on_holder_expired)
    : context_(context),
      orphans_(orphans),
      leases_(leases),
      on_holder_expired_(std::move(on_holder_expired)),
      timer_(context.get_runtime()) {
  timer_.start_once(kPassInterval, [this] { notify_holders(); });
}

void OrphanNotifier::notify_holders() {
  std::map<SessionId, proto::PeerRequest> requests;
  std::optional<InodeId> inode_id = orphans_.find_next_marker(next_inode_id_);
  for (int count = 0; inode_id && count < kOrphansPerStep; ++count) {
    leases_.visit_holders({*inode_id, kAccessPosition}, [&](SessionId session_id) {
      requests[session_id].mutable_notify()->mutable_orphan_report()->add_inode_ids(*inode_id);
    });
    inode_id = orphans_.find_next_marker(*inode_id + 1);
  }
  calls_.clear();
  for (auto& [session_id, request] : requests) {
    PROBE("participant.orphan_holder_notified");
    request.mutable_notify()->set_session_id(session_id);
    request.mutable_notify()->set_shard_id(context_.get_shard_id());
    auto on_reply = [this, session_id,
                     report = request.notify().orphan_report()](const proto::PeerReply& reply) {
      if (reply.notify().is_session_expired()) {
        for (const InodeId orphan_id : report.inode_ids()) {
          on_holder_expired_(session_id, orphan_id);
        }
      }
    };
    calls_[session_id] =
        context_.call_shard(get_shard_id(session_id), std::move(request), std::move(on_reply));
  }
  next_inode_id_ = inode_id.value_or(0);
  timer_.start_once(inode_id ? kStepInterval : kPassInterval, [this] { notify_holders(); });
}

}  // namespace epochfs::server
