#pragma once

#include <cstdint>
#include <functional>

#include "client/link/idle_state.h"
#include "client/session_context.h"
#include "runtime/timer.h"

namespace epochfs::client {

// Renews a session, and knows until when the coordinator cannot have expired it.
class SessionLease {
 public:
  // `on_inactive` receives each reply that reports the session as no longer active. `on_overdue`
  // runs when is_renewal_overdue becomes true.
  SessionLease(SessionContext& context, Duration lease_duration, TimePoint open_request_time,
               std::function<void(const proto::SessionState&)> on_inactive, Task on_overdue);

  // Sends a renewal now, in place of an outstanding one.
  void renew_session();
  // Makes the lease invalid for good. Renewals continue, to learn the session's outcome.
  void invalidate_lease();

  // Returns whether a call may be served now. If the session is idle, it becomes active later.
  [[nodiscard]] bool begin_use(TimePoint now) {
    if (idle_.record_use(now)) {
      renew_session();
    }
    return idle_.is_active() && is_valid_at(now);
  }
  [[nodiscard]] bool is_usable() const { return idle_.is_active() && is_valid(); }
  [[nodiscard]] bool is_idle() const { return !idle_.is_active() && !idle_.is_activating(); }
  // See Client::begin_cache_timeout.
  [[nodiscard]] Duration begin_cache_timeout();
  [[nodiscard]] Duration get_remaining_duration() const;
  [[nodiscard]] bool is_valid() const { return is_valid_at(context_.runtime.get_time()); }
  [[nodiscard]] bool is_valid_at(TimePoint time) const { return time < get_deadline(); }
  // Whether a renewal that was sent after `time` has found the session active.
  [[nodiscard]] bool is_confirmed_after(TimePoint time) const {
    return last_confirmed_time_ > time;
  }
  // Whether a renewal is unanswered for half a period, and at most a quarter of the lease remains.
  [[nodiscard]] bool is_renewal_overdue() const { return is_overdue_ && !is_invalidated_; }

 private:
  [[nodiscard]] TimePoint get_deadline() const;
  [[nodiscard]] proto::Message make_renewal() const;
  // Keeps the session from expiring if an isolation ends shortly before its timeout.
  void probe_coordinator();
  void mark_renewal_overdue();
  void start_idle_period();
  void receive_reply(const proto::Message& reply, TimePoint request_time);

  SessionContext& context_;
  Duration lease_duration_;
  std::function<void(const proto::SessionState&)> on_inactive_;
  Task on_overdue_;
  TimePoint last_confirmed_time_;  // When the last confirmed renewal was sent.
  // The control connection's byte count when it was last seen receiving a large reply, or at the
  // start of the probes, and the time of the former.
  uint64_t transfer_bytes_ = 0;
  TimePoint transfer_time_ = TimePoint::min();
  bool is_invalidated_ = false;
  bool is_overdue_ = false;
  uint64_t request_id_ = 0;
  Timer timer_;
  Timer probe_timer_;
  Timer overdue_timer_{context_.runtime};
  IdleState idle_{context_.options.session_idle_timeout, lease_duration_,
                  context_.runtime.get_time()};
  Timer cache_expiry_timer_{context_.runtime};
};

}  // namespace epochfs::client
