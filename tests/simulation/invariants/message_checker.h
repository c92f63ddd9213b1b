#pragma once

#include "base/result.h"
#include "support/simulated_network.h"

namespace epochfs {

// Checks one rule of the protocol against the messages of a run. A broken rule gives a wrong answer
// only after several further faults, so checking the rule finds a bug with far fewer seeds.
class MessageChecker {
 public:
  virtual ~MessageChecker() = default;

  // Runs within the task that sends the message, so it may inspect the sender's state.
  virtual Result<void> check_send(const Transmission& transmission) = 0;
  virtual void observe_delivery(const Transmission& transmission) = 0;
};

}  // namespace epochfs
