#include "server/space/space_reclaimer.h"

#include <algorithm>
#include <utility>

#include "base/probe.h"

namespace epochfs::server {
namespace {

constexpr Duration kRecallInterval = std::chrono::seconds(1);
// An active session that charges nothing for this many lease periods is not expected to do so.
constexpr int kMaxIgnoredLeasePeriodCount = 2;

}  // namespace

void SpaceReclaimer::add_request(const proto::ReclaimRequest& request, PeerResponder responder,
                                 const std::set<SessionId>& waiting_session_ids) {
  Request& added = requests_.emplace_back(Request{
      .responder = std::move(responder),
      .target_returned_total = accounts_.get_returned_total() + decode_space(request.shortfall()),
      .deadline = context_.get_runtime().get_time() + kRecallTimeout});
  if (!request.may_recall_grants()) {
    return;
  }
  added.flush_id = context_.get_runtime().generate_random_number();
  for (const auto& [session_id, grant] : accounts_.get_grants()) {
    if (grant.may_free_space) {
      added.unflushed_session_ids.insert(session_id);
    }
    if (grant.get_unused_space() != Space{} && !waiting_session_ids.contains(session_id)) {
      added.recalled_totals.emplace(session_id, grant.granted_total);
    }
  }
  send_recalls();
}

void SpaceReclaimer::skip_grant(SessionId session_id) {
  for (Request& request : requests_) {
    request.recalled_totals.erase(session_id);
  }
}

void SpaceReclaimer::serve_requests() {
  for (auto request = requests_.begin(); request != requests_.end();) {
    if (!request->exchange_number) {
      update_request(*request);
    }
    if (request->exchange_number && pool_.is_completed(*request->exchange_number)) {
      proto::PeerReply reply;
      *reply.mutable_reclaim() = std::move(request->reply);
      *reply.mutable_reclaim()->mutable_used() = encode_space(accounts_.get_used_space());
      request->responder(std::move(reply));
      request = requests_.erase(request);
    } else {
      ++request;
    }
  }
}

void SpaceReclaimer::record_flush(SessionId session_id, uint64_t flush_id, bool keeps_grant) {
  for (Request& request : requests_) {
    if (request.flush_id == flush_id && request.unflushed_session_ids.erase(session_id) != 0) {
      PROBE("space.flush_confirmed");
      if (keeps_grant) {
        request.recalled_totals.erase(session_id);
      }
      on_changed_();
    }
  }
}

void SpaceReclaimer::abandon_flushes(SessionId session_id) {
  for (Request& request : requests_) {
    request.unflushed_session_ids.erase(session_id);
  }
  on_changed_();
}

void SpaceReclaimer::forget_holder(SessionId session_id) {
  holders_.erase(session_id);
  abandon_flushes(session_id);
}

void SpaceReclaimer::update_request(Request& request) {
  if (accounts_.get_free_space() != Space{}) {
    accounts_.return_free_space();
    pool_.request_exchange();
  }
  std::erase_if(request.recalled_totals, [&](const auto& element) {
    const SpaceAccounts::Grant grant = accounts_.get_grant(element.first);
    return grant.get_unused_space() == Space{} || grant.charged_total.covers(element.second);
  });
  const bool is_late = context_.get_runtime().get_time() >= request.deadline;
  if (is_late && !request.recalled_totals.empty()) {
    PROBE("space.recall_timeout");
    *request.reply.mutable_expected() = encode_space(get_expected_space(request));
    request.recalled_totals.clear();
  }
  if (is_late) {
    request.unflushed_session_ids.clear();
  }
  const bool may_return_more = !request.recalled_totals.empty() ||
                               !request.unflushed_session_ids.empty() || is_erasure_pending_;
  if (!may_return_more || is_late ||
      accounts_.get_returned_total().covers(request.target_returned_total)) {
    request.reply.set_may_return_more(may_return_more);
    request.exchange_number = pool_.request_exchange();
  }
}

void SpaceReclaimer::record_delivery(SessionId session_id, bool is_active) {
  if (!is_active) {
    abandon_flushes(session_id);
  }
  const TimePoint now = context_.get_runtime().get_time();
  const Space charged_total = accounts_.get_grant(session_id).charged_total;
  const auto [element, is_new] = holders_.try_emplace(session_id);
  Holder& holder = element->second;
  if (is_new || !is_active || holder.charged_total != charged_total) {
    holder = {.charged_total = charged_total, .report_time = now};
  }
  holder.is_expired = !is_active;
  holder.ignored_duration +=
      std::min(now - std::exchange(holder.report_time, now), kRecallInterval);
}

Space SpaceReclaimer::get_expired_grants() const {
  Space unused;
  for (const auto& [session_id, holder] : holders_) {
    unused += holder.is_expired ? accounts_.get_grant(session_id).get_unused_space() : Space{};
  }
  return unused;
}

Space SpaceReclaimer::get_expected_space(const Request& request) const {
  const Duration ignore_limit =
      kMaxIgnoredLeasePeriodCount *
      std::chrono::milliseconds(context_.get_cluster_map().lease_duration_ms());
  Space expected;
  for (const auto& [session_id, granted_total] : request.recalled_totals) {
    const auto holder = holders_.find(session_id);
    if (holder == holders_.end() || holder->second.ignored_duration < ignore_limit) {
      expected += accounts_.get_grant(session_id).get_unused_space();
    }
  }
  return expected;
}

void SpaceReclaimer::send_recalls() {
  std::map<SessionId, proto::SpaceRecall> recalls;
  for (const Request& request : requests_) {
    if (!request.exchange_number) {
      for (const auto& [session_id, granted_total] : request.recalled_totals) {
        *recalls[session_id].mutable_granted_total() = encode_space(granted_total);
      }
      for (const SessionId session_id : request.unflushed_session_ids) {
        recalls[session_id].add_flush_ids(request.flush_id);
      }
    }
  }
  recall_calls_.clear();
  for (auto& [session_id, recall] : recalls) {
    send_recall(session_id, std::move(recall));
  }
  if (!recalls.empty() && !repeat_timer_.is_pending()) {
    repeat_timer_.start_once(kRecallInterval, [this] {
      send_recalls();
      on_changed_();
    });
  }
}

void SpaceReclaimer::send_recall(SessionId session_id, proto::SpaceRecall recall) {
  if (recall.has_granted_total()) {
    PROBE("space.grant_recalled");
  }
  proto::PeerRequest request;
  proto::ShardNotification& notification = *request.mutable_notify();
  notification.set_session_id(session_id);
  notification.set_shard_id(context_.get_shard_id());
  *notification.mutable_space_recall() = std::move(recall);
  recall_calls_[session_id] =
      context_.call_shard(get_shard_id(session_id), std::move(request),
                          [this, session_id](const proto::PeerReply& reply) {
                            if (reply.notify().is_session_ended()) {
                              accounts_.erase_grant(session_id);
                              forget_holder(session_id);
                            } else if (accounts_.get_grants().contains(session_id)) {
                              record_delivery(session_id, !reply.notify().is_session_expired());
                            }
                          });
}

}  // namespace epochfs::server
