#include "server/coordinator/idle_revoker.h"

#include <algorithm>
#include <utility>

#include "base/probe.h"
#include "model/cluster_map.h"
#include "model/lease_mode.h"
#include "model/session_timing.h"

namespace epochfs::server {
namespace {

// A recall that would make the session's record exceed this waits for the expiry.
constexpr uint64_t kMaxRecordBytes = 64 * kKiB;

RecallTracker::RecallId get_notification_id(const proto::ShardNotification& notification) {
  return {notification.shard_id(), notification.recall().generation()};
}

}  // namespace

void IdleRevoker::record_renewal(const proto::RenewSessionRequest& request) {
  // Renewals over different connections can overtake each other.
  if (request.idle_change_number() < session_.record.idle_change_number()) {
    return;
  }
  if (request.idle_change_number() > session_.record.idle_change_number()) {
    session_.record.set_idle_change_number(request.idle_change_number());
    session_.store_record();
  }
  revocation_time_.reset();
  if (request.has_idle_cache_timeout_ms()) {
    const Duration cache_timeout = std::chrono::milliseconds(request.idle_cache_timeout_ms());
    // The eighth covers the drift of the clocks.
    revocation_time_ = session_.leader.get_runtime().get_time() +
                       std::max(cache_timeout + (cache_timeout / 8),
                                get_idle_renewal_timeout(session_.get_lease_duration()));
  }
}

void IdleRevoker::handle_recall(const proto::ShardNotification& notification) {
  const proto::Recall& recall = notification.recall();
  const RecallTracker::RecallId recall_id = get_notification_id(notification);
  if (!revocation_time_ || session_.leader.get_runtime().get_time() < *revocation_time_ ||
      recall.has_speculation() || recall.has_update() ||
      std::ranges::any_of(recall.limits(), is_readable, &proto::Lease::mode) ||
      calls_.contains(recall_id) || !has_format_version(session_.leader.get_cluster_map(), 4)) {
    return;
  }
  proto::SessionRecord& record = session_.record;
  if (std::ranges::count(record.idle_recalls(), recall_id, get_notification_id) == 0) {
    if (record.ByteSizeLong() + notification.ByteSizeLong() > kMaxRecordBytes) {
      return;
    }
    *record.add_idle_recalls() = notification;
    session_.store_record();
  }
  PROBE("coordinator.idle_recall_answered");
  proto::PeerRequest request;
  request.mutable_revoke()->set_session_id(session_.get_session_id());
  request.mutable_revoke()->set_generation(recall.generation());
  request.mutable_revoke()->set_is_idle(true);
  calls_[recall_id] = session_.leader.call_shard(notification.shard_id(), std::move(request),
                                                 [](const proto::PeerReply&) {});
}

void IdleRevoker::record_release(const RecallTracker::RecallId& recall_id) {
  auto& recalls = *session_.record.mutable_idle_recalls();
  if (const auto recall = std::ranges::find(recalls, recall_id, get_notification_id);
      recall != recalls.end()) {
    recalls.erase(recall);
    session_.store_record();
    calls_.erase(recall_id);
  }
}

}  // namespace epochfs::server
