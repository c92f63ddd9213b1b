#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <string>
#include <utility>

#include "simulation/scenario.h"
#include "support/simulated_world.h"

namespace epochfs {

// Injects faults at the delivery of messages. Each seed selects some message types, and each type
// has its own rate limit, so a rare step of a protocol fails as often as a frequent one.
class MessageFaults {
 public:
  // `inject_host_fault` runs as a later task, with the address of a sender or a receiver.
  MessageFaults(SimulatedWorld& world, const Scenario& scenario,
                std::function<void(const std::string& address)> inject_host_fault);

  [[nodiscard]] DeliveryFault draw_fault(const Transmission& transmission);
  void stop_faults() { is_stopped_ = true; }

 private:
  // The case of the message's body, and of the body within that.
  using MessageType = std::pair<int, int>;

  [[nodiscard]] MessageType get_message_type(const Transmission& transmission);

  SimulatedWorld& world_;
  const Scenario& scenario_;
  std::function<void(const std::string&)> inject_host_fault_;
  std::map<MessageType, Duration> next_fault_times_;
  // The body case of each unanswered peer request, by connection id and request id.
  std::map<std::pair<uint64_t, uint64_t>, int> peer_request_cases_;
  bool is_stopped_ = false;
};

}  // namespace epochfs
