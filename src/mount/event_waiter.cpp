#include "mount/event_waiter.h"

#include <poll.h>
#include <sys/eventfd.h>
#include <sys/signalfd.h>
#include <unistd.h>

#include <array>
#include <chrono>

#include "base/check.h"

namespace epochfs::mount {
namespace {

constexpr Duration kMinRepetitionInterval = std::chrono::seconds(1);

}  // namespace

EventWaiter::EventWaiter() : notifications_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)) {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGTERM);
  sigaddset(&signals, SIGINT);
  // A blocked signal is queued even if it is ignored, as SIGHUP is under nohup.
  if (struct sigaction action{};
      sigaction(SIGHUP, nullptr, &action) == 0 && action.sa_handler != SIG_IGN) {
    sigaddset(&signals, SIGHUP);
  }
  CHECK(pthread_sigmask(SIG_BLOCK, &signals, nullptr) == 0);
  signals_ = FileDescriptor(signalfd(-1, &signals, SFD_CLOEXEC | SFD_NONBLOCK));
  CHECK(signals_.is_valid() && notifications_.is_valid());
}

void EventWaiter::notify_waiter() const { eventfd_write(notifications_.get(), 1); }

EventWaiter::Outcome EventWaiter::wait_until(const std::function<bool()>& condition,
                                             std::optional<Duration> timeout) {
  const auto start_time = std::chrono::steady_clock::now();
  while (!condition()) {
    int timeout_ms = -1;
    if (timeout) {
      const auto remaining = std::chrono::ceil<std::chrono::milliseconds>(
          *timeout - (std::chrono::steady_clock::now() - start_time));
      if (remaining.count() <= 0) {
        return Outcome::kTimeout;
      }
      timeout_ms = static_cast<int>(std::min<int64_t>(remaining.count(), INT32_MAX));
    }
    std::array<pollfd, 2> events{{{signals_.get(), POLLIN, 0}, {notifications_.get(), POLLIN, 0}}};
    poll(events.data(), events.size(), timeout_ms);
    if (signalfd_siginfo signal{};
        read(signals_.get(), &signal, sizeof(signal)) > 0 && record_signal(signal.ssi_signo)) {
      return Outcome::kSignal;
    }
    eventfd_t count = 0;
    eventfd_read(notifications_.get(), &count);
  }
  return Outcome::kConditionMet;
}

bool EventWaiter::record_signal(uint32_t signal_number) {
  if (signal_number == SIGHUP) {
    return !is_repetition_required_;
  }
  const auto now = std::chrono::steady_clock::now();
  const auto first_time = first_termination_time_.value_or(now);
  first_termination_time_ = first_time;
  return !is_repetition_required_ || now - first_time >= kMinRepetitionInterval;
}

}  // namespace epochfs::mount
