#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "base/units.h"
#include "proto/session.pb.h"

namespace epochfs::client {

// An idle session promises its coordinator to serve no call. If it then becomes unreachable, the
// coordinator can revoke its shared leases long before its expiry. The next call waits until a
// renewal has withdrawn the promise. Performs no I/O.
class IdleState {
 public:
  // See ClientOptions::session_idle_timeout.
  IdleState(std::optional<Duration> timeout, Duration lease_duration, TimePoint now)
      : last_use_time_(now) {
    const Duration idle_timeout = std::max(timeout.value_or(lease_duration), lease_duration / 4);
    // Beyond that, a revocation would not precede the expiry by much.
    if (idle_timeout <= lease_duration / 3) {
      timeout_ = idle_timeout;
      max_cache_timeout_ = lease_duration * 3 / 5;
    }
  }

  [[nodiscard]] bool is_active() const { return phase_ == Phase::kActive; }
  [[nodiscard]] bool is_activating() const { return phase_ == Phase::kActivating; }
  [[nodiscard]] Duration get_max_cache_timeout() const {
    return is_active() ? max_cache_timeout_ : Duration::zero();
  }
  // When the UpperCache stops using the answers so far. Requires !is_active().
  [[nodiscard]] TimePoint get_cache_expiry_time() const {
    return last_use_time_ + max_cache_timeout_;
  }
  [[nodiscard]] bool has_timed_out(TimePoint now) const {
    return timeout_ && is_active() && now - last_use_time_ >= *timeout_;
  }

  void start_idle_period() { change_phase(Phase::kIdle); }
  // Returns whether the caller must send a renewal.
  [[nodiscard]] bool record_use(TimePoint now) {
    last_use_time_ = now;
    if (phase_ != Phase::kIdle) {
      return false;
    }
    change_phase(Phase::kActivating);
    return true;
  }
  // `state` answers the latest renewal.
  void record_reply(const proto::SessionState& state, TimePoint now) {
    if (is_activating() && !state.is_idle()) {
      phase_ = Phase::kActive;
      last_use_time_ = now;
    }
  }

  void fill_renewal(TimePoint now, proto::RenewSessionRequest& request) const {
    request.set_idle_change_number(change_number_);
    if (phase_ == Phase::kIdle) {
      const Duration timeout = std::max(get_cache_expiry_time(), now) - now;
      request.set_idle_cache_timeout_ms(
          static_cast<uint32_t>(std::chrono::ceil<std::chrono::milliseconds>(timeout).count()));
    }
  }

 private:
  enum class Phase : uint8_t { kActive, kIdle, kActivating };

  void change_phase(Phase phase) {
    phase_ = phase;
    ++change_number_;
  }

  std::optional<Duration> timeout_;
  Duration max_cache_timeout_ = Duration::max();
  TimePoint last_use_time_;
  Phase phase_ = Phase::kActive;
  uint64_t change_number_ = 0;
};

}  // namespace epochfs::client
