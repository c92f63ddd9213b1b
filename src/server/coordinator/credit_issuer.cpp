#include "server/coordinator/credit_issuer.h"

#include <algorithm>
#include <set>
#include <tuple>
#include <vector>

#include "base/probe.h"
#include "model/limits.h"
#include "server/coordinator/session_context.h"

namespace epochfs::server {
namespace {

constexpr uint64_t kMaxRequestCountPerSession = 1024;
constexpr uint64_t kMaxRoundTripMicroseconds = 1'000'000;
constexpr Duration kCreditTimeout = std::chrono::seconds(2);
// A batch that is still on a slow link must not make room for another one.
constexpr Duration kTransferTimeout = std::chrono::seconds(30);
// For each link. One prefetch can recall all sessions of a site.
constexpr int kMaxExemptSessionCount = 2;
// Twice the interval at which shards repeat their recalls.
constexpr Duration kRecallDuration = std::chrono::seconds(2);

}  // namespace

void CreditIssuer::add_session(SessionId session_id, const std::string& site_name) {
  const bool is_known_site =
      std::ranges::count(context_.get_cluster_map().sites(), site_name, &proto::Site::name) != 0;
  sessions_[session_id] = {.session_id = session_id,
                           .link = &links_[is_known_site ? site_name : ""]};
}

void CreditIssuer::remove_session(SessionId session_id) {
  Session& session = sessions_.at(session_id);
  while (!session.credits.empty()) {
    remove_credit(session, session.credits.begin());
  }
  request_count_ -= session.requests.size();
  queued_bytes_ -= session.queued_bytes;
  sessions_.erase(session_id);
  schedule_update();
}

void CreditIssuer::handle_request(const proto::CreditRequest& request, const Requester& requester) {
  Session& session = sessions_.at(request.session_id());
  if (session.requests.size() >= kMaxRequestCountPerSession) {
    requester.close_connection();
    return;
  }
  const auto [element, is_new] =
      session.requests.try_emplace({request.first_sequence(), requester.get_request_id()});
  request_count_ += is_new ? 1 : 0;
  const uint64_t size_bytes = std::min(request.size_bytes(), kMaxChangeSetBytes);
  element->second.size_bytes = size_bytes;
  element->second.link_bytes = size_bytes - std::min(request.omitted_bytes(), size_bytes);
  element->second.requesters.add_requester(requester);
  schedule_update();
}

void CreditIssuer::handle_receipt(const proto::CreditReceipt& receipt) {
  Session& session = sessions_.at(receipt.session_id());
  const Duration round_trip =
      std::chrono::microseconds(std::min(receipt.round_trip_us(), kMaxRoundTripMicroseconds));
  if (const auto credit = session.credits.find(receipt.first_sequence());
      credit != session.credits.end()) {
    credit->second.has_receipt = true;
    session.link->record_queue_delay(get_time() - credit->second.issue_time - round_trip);
  }
}

void CreditIssuer::answer_all_requests(SessionId session_id, const proto::Message& reply) {
  for (auto& [key, request] : std::exchange(sessions_.at(session_id).requests, {})) {
    --request_count_;
    send_reply_after_commit(context_, std::move(request.requesters), reply);
  }
}

void CreditIssuer::record_recall(SessionId session_id) {
  sessions_.at(session_id).recall_deadline = get_time() + kRecallDuration;
  schedule_update();
}

bool CreditIssuer::is_recalled(SessionId session_id) const {
  return is_recalled(sessions_.at(session_id));
}

void CreditIssuer::record_arrival(SessionId session_id, Sequence first_sequence) {
  Session& session = sessions_.at(session_id);
  for (auto credit = session.credits.lower_bound(first_sequence);
       credit != session.credits.end() && credit->first == first_sequence;) {
    remove_credit(session, credit++);
  }
  schedule_update();
}

void CreditIssuer::update_queue(SessionId session_id, uint64_t size_bytes,
                                Sequence missing_sequence) {
  Session& session = sessions_.at(session_id);
  queued_bytes_ += size_bytes - std::exchange(session.queued_bytes, size_bytes);
  session.missing_sequence = missing_sequence;
  schedule_update();
}

bool CreditIssuer::can_queue_batch(uint64_t size_bytes, bool is_next) const {
  // The credits and the standing credits sum to less than this.
  const uint64_t limit_bytes = (3 * memory_bytes_) + kMaxChangeSetBytes;
  if (!is_next) {
    return queued_bytes_ + size_bytes <= limit_bytes;
  }
  return size_bytes <= kMinStandingCreditBytes || queued_bytes_ + size_bytes <= 2 * limit_bytes;
}

// A session that is alone on its shard can fill a link without asking. The sum falls as sessions
// are added, because all of them may use theirs at the same moment.
uint64_t CreditIssuer::get_standing_credit_bytes() const {
  const uint64_t shard_bytes = 3 * memory_bytes_ / 2 / context_.get_cluster_map().shards_size();
  const uint64_t session_count = std::max<uint64_t>(sessions_.size(), 1);
  return std::max(shard_bytes / (session_count * session_count), kMinStandingCreditBytes);
}

void CreditIssuer::schedule_update() {
  if (request_count_ != 0 && !std::exchange(is_update_scheduled_, true)) {
    context_.get_runtime().post_task(lifetime_.guard_callback([this] {
      is_update_scheduled_ = false;
      drop_disconnected_requests();
      while (Session* session = select_session()) {
        issue_credit(*session);
      }
    }));
  }
}

bool CreditIssuer::is_recalled(const Session& session) const {
  return get_time() < session.recall_deadline;
}

bool CreditIssuer::has_memory(const Session& session) const {
  if (credited_bytes_ + queued_bytes_ < memory_bytes_) {
    return true;
  }
  // The batches in memory may all wait for a predecessor, or for a shard that is down. A session
  // then still gets its next batch in.
  PROBE("coordinator.credit_awaits_memory");
  return (is_recalled(session) || (credited_bytes_ == 0 && scheduler_.is_idle())) &&
         session.credits.empty() &&
         (session.queued_bytes == 0 ||
          session.requests.begin()->first.first <= session.missing_sequence);
}

// A client that has failed must not use up credits. One that reconnects repeats its requests.
void CreditIssuer::drop_disconnected_requests() {
  for (auto& [session_id, session] : sessions_) {
    request_count_ -= std::erase_if(session.requests, [](const auto& element) {
      return !element.second.requesters.is_connected();
    });
  }
}

CreditIssuer::Session* CreditIssuer::select_session() {
  const auto get_rank = [this](const Session* session) {
    return std::tuple(!is_recalled(*session), session->last_issue_number, session->session_id);
  };
  std::vector<Session*> candidates;
  for (auto& [session_id, session] : sessions_) {
    if (!session.requests.empty() && has_memory(session)) {
      candidates.push_back(&session);
    }
  }
  std::ranges::sort(candidates, {}, get_rank);
  // Smaller batches must not overtake one that does not fit, or it could wait for ever. A window
  // is never below the standing credit, whose batches it would otherwise hold up.
  std::set<const LinkWindow*> full_links;
  for (Session* session : candidates) {
    if (!full_links.contains(session->link) &&
        session->link->has_capacity(session->requests.begin()->second.link_bytes,
                                    get_standing_credit_bytes())) {
      return session;
    }
    const auto exceeds_same_window = [&](const auto& other) {
      return other.second.exceeds_window && other.second.link == session->link;
    };
    if (is_recalled(*session) &&
        (session->exceeds_window ||
         std::ranges::count_if(sessions_, exceeds_same_window) < kMaxExemptSessionCount)) {
      session->exceeds_window = true;
      return session;
    }
    PROBE("coordinator.credit_awaits_link");
    full_links.insert(session->link);
  }
  return nullptr;
}

void CreditIssuer::issue_credit(Session& session) {
  const auto element = session.requests.extract(session.requests.begin());
  const Request& request = element.mapped();
  --request_count_;
  session.credits.emplace(element.key().first,
                          Credit{request.size_bytes, request.link_bytes, get_time(),
                                 get_time() + kCreditTimeout, request.requesters});
  session.link->add_batch(request.link_bytes, get_time());
  session.last_issue_number = ++issue_count_;
  credited_bytes_ += request.size_bytes;
  proto::Message reply;
  reply.mutable_credit_reply();
  request.requesters.send_reply(std::move(reply));
  if (!expiry_timer_.is_pending()) {
    expiry_timer_.start_once(kCreditTimeout, [this] { expire_credits(); });
  }
}

void CreditIssuer::remove_credit(Session& session,
                                 std::multimap<Sequence, Credit>::iterator credit) {
  session.link->remove_batch(credit->second.link_bytes, credit->second.issue_time, get_time());
  credited_bytes_ -= credit->second.size_bytes;
  session.credits.erase(credit);
  session.exceeds_window &= !session.credits.empty();
}

void CreditIssuer::expire_credits() {
  TimePoint oldest_time = TimePoint::max();
  for (auto& [session_id, session] : sessions_) {
    for (auto credit = session.credits.begin(); credit != session.credits.end();) {
      if (Credit& issued = credit->second; get_time() >= issued.check_time && issued.has_receipt &&
                                           issued.requesters.is_connected() &&
                                           get_time() - issued.issue_time < kTransferTimeout) {
        issued.check_time = get_time() + (kCreditTimeout / 4);
      }
      if (get_time() < credit->second.check_time) {
        oldest_time = std::min(oldest_time, (credit++)->second.check_time);
      } else {
        PROBE("coordinator.credit_expired");
        remove_credit(session, credit++);
      }
    }
  }
  if (oldest_time != TimePoint::max()) {
    expiry_timer_.start_once(oldest_time - get_time(), [this] { expire_credits(); });
  }
  schedule_update();
}

}  // namespace epochfs::server
