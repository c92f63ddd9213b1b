#include "client/link/session_lease.h"

#include <algorithm>
#include <utility>

#include "base/probe.h"
#include "client/link/shard_link.h"
#include "model/session_timing.h"
#include "proto/message.pb.h"

namespace epochfs::client {
namespace {

// The client gives up this fraction of the lease, for clock drift and kernel timer granularity.
constexpr int kMarginDivisor = 10;
constexpr Duration kOutcomePollInterval = std::chrono::milliseconds(200);
// Renewals also fetch the cluster map and the revocations.
constexpr Duration kMaxRenewalInterval = std::chrono::seconds(5);

}  // namespace

SessionLease::SessionLease(SessionContext& context, Duration lease_duration,
                           TimePoint open_request_time,
                           std::function<void(const proto::SessionState&)> on_inactive,
                           Task on_overdue)
    : context_(context),
      lease_duration_(lease_duration),
      on_inactive_(std::move(on_inactive)),
      on_overdue_(std::move(on_overdue)),
      last_confirmed_time_(open_request_time),
      timer_(context.runtime),
      probe_timer_(context.runtime) {}

void SessionLease::renew_session() {
  timer_.cancel();
  context_.link.abandon_request(request_id_);
  if (!probe_timer_.is_pending()) {
    transfer_bytes_ = context_.link.get_control_bytes();
    probe_timer_.start_once(
        std::max(get_remaining_duration(), get_renewal_probe_interval(lease_duration_)),
        [this] { probe_coordinator(); });
  }
  if (!is_overdue_ && !overdue_timer_.is_pending()) {
    overdue_timer_.start_once(
        std::max(lease_duration_ / 2, get_remaining_duration() - (lease_duration_ / 4)), [this] {
          // After a pause of this process, the coordinator has not had the time to answer.
          if (context_.runtime.get_time() >= last_confirmed_time_ + lease_duration_) {
            overdue_timer_.start_once(lease_duration_, [this] { mark_renewal_overdue(); });
          } else {
            mark_renewal_overdue();
          }
        });
  }
  request_id_ = context_.link.send_request(
      make_renewal(), Channel::kControl,
      [this, request_time = context_.runtime.get_time()](const proto::Message& reply) {
        receive_reply(reply, request_time);
      });
}

void SessionLease::mark_renewal_overdue() {
  is_overdue_ = true;
  on_overdue_();
}

proto::Message SessionLease::make_renewal() const {
  proto::Message request;
  request.mutable_renew_session()->set_session_id(context_.session_id);
  request.mutable_renew_session()->set_map_version(context_.link.get_map_version());
  request.mutable_renew_session()->set_round_trip_ms(
      static_cast<uint32_t>(context_.clock.get_min_round_trip() / std::chrono::milliseconds(1)));
  request.mutable_renew_session()->set_is_uploading(context_.is_uploading);
  if (std::optional<proto::UnansweredRecall> recall = context_.find_oldest_recall()) {
    *request.mutable_renew_session()->mutable_oldest_recall() = *std::move(recall);
  }
  if (const std::optional<Sequence> sequence = context_.find_recoverable_sequence()) {
    request.mutable_renew_session()->set_last_returned_sequence(*sequence);
  }
  request.mutable_renew_session()->set_revocation_count(
      context_.link.get_revocations().get_count());
  idle_.fill_renewal(context_.runtime.get_time(), *request.mutable_renew_session());
  return request;
}

void SessionLease::probe_coordinator() {
  // While a large reply delays that of the renewal, its connection can carry further renewals. The
  // handshakes of the probes would only congest a slow link.
  const TimePoint now = context_.runtime.get_time();
  const uint64_t received_bytes = context_.link.get_control_bytes();
  transfer_bytes_ = std::min(transfer_bytes_, received_bytes);
  if (!is_invalidated_ && received_bytes >= transfer_bytes_ + kMinTransferBytes) {
    PROBE("client.renewal_beside_transfer");
    transfer_bytes_ = received_bytes;
    transfer_time_ = now;
    context_.link.abandon_request(
        context_.link.send_request(make_renewal(), Channel::kControl, {}));
  }
  // The coordinator may have received one more renewal than it has confirmed.
  const TimePoint expiry_time =
      std::max(last_confirmed_time_, transfer_time_) + get_renewal_interval(lease_duration_) +
      get_session_timeout(lease_duration_, context_.clock.get_min_round_trip());
  if (!is_invalidated_ && now < expiry_time) {
    if (now >= transfer_time_ + lease_duration_ - (lease_duration_ / kMarginDivisor)) {
      context_.link.send_probe(make_renewal());
    }
    probe_timer_.start_once(get_renewal_probe_interval(lease_duration_),
                            [this] { probe_coordinator(); });
  }
}

void SessionLease::invalidate_lease() {
  if (!std::exchange(is_invalidated_, true)) {
    renew_session();
  }
}

Duration SessionLease::get_remaining_duration() const {
  const TimePoint now = context_.runtime.get_time();
  return std::max(get_deadline(), now) - now;
}

Duration SessionLease::begin_cache_timeout() {
  const TimePoint now = context_.runtime.get_time();
  return begin_use(now) ? std::min(get_deadline() - now, idle_.get_max_cache_timeout())
                        : Duration::zero();
}

void SessionLease::start_idle_period() {
  PROBE("client.session_idle");
  idle_.start_idle_period();
  renew_session();
  // The kernel does not count its timeouts down during a suspend.
  cache_expiry_timer_.start_once(
      std::max(idle_.get_cache_expiry_time() - context_.runtime.get_time(), Duration::zero()),
      [this] {
        const Duration timeout = get_idle_renewal_timeout(lease_duration_);
        if (!idle_.is_active() && !is_confirmed_after(context_.runtime.get_time() - timeout +
                                                      (timeout / kMarginDivisor))) {
          context_.invalidate_upper_cache();
        }
      });
}

TimePoint SessionLease::get_deadline() const {
  return is_invalidated_
             ? TimePoint::min()
             : last_confirmed_time_ + lease_duration_ - lease_duration_ / kMarginDivisor;
}

void SessionLease::receive_reply(const proto::Message& reply, TimePoint request_time) {
  probe_timer_.cancel();
  overdue_timer_.cancel();
  is_overdue_ = false;
  if (reply.session_state().phase() == proto::SESSION_PHASE_ACTIVE) {
    const bool was_usable = is_usable();
    idle_.record_reply(reply.session_state(), context_.runtime.get_time());
    last_confirmed_time_ = request_time;
    if (reply.session_state().has_server_time_ns()) {
      context_.clock.record_sample(request_time, reply.session_state().server_time_ns());
    }
    context_.standing_credit_bytes = reply.session_state().standing_credit_bytes();
    context_.delta_secret = reply.session_state().delta_secret();
    const TimePoint next_time =
        request_time + std::min(get_renewal_interval(lease_duration_),
                                idle_.is_activating() ? kOutcomePollInterval : kMaxRenewalInterval);
    timer_.start_once(std::max(next_time - context_.runtime.get_time(), Duration::zero()),
                      [this] { renew_session(); });
    // Only a reply starts an idle period, so a session that is cut off stays active.
    if (!was_usable) {
      context_.retry_operations();
    } else if (idle_.has_timed_out(context_.runtime.get_time()) && context_.may_become_idle()) {
      start_idle_period();
    }
    return;
  }
  timer_.start_once(kOutcomePollInterval, [this] { renew_session(); });
  if (reply.has_session_state()) {
    on_inactive_(reply.session_state());
  }
}

}  // namespace epochfs::client
