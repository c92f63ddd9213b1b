#pragma once

#include <map>

#include "client/session.h"
#include "client/wait_queue.h"

namespace epochfs::client {

// The operations that wait for a state of the session, rather than for one of its requests.
struct ConditionQueues {
  // Wakes the waiters whose condition holds for all of them.
  void wake_satisfied_waiters(const Session& session);
  // Wakes the oldest waiter for a resource that is available, and returns whether there was one.
  // Run it before the next call, because it may use up the resource.
  bool wake_resource_waiter(const Session& session);

  WaitQueue session_lease;  // For a session with a valid lease.
  WaitQueue lock_reclaim;   // Its end retries all operations.
  WaitQueue memory;
  WaitQueue prefetch_budget;
  std::map<Sequence, WaitQueue> saves;
  std::map<Sequence, WaitQueue> commits;
  // For any reply or commit. Each waiter here costs an attempt per event, so a call that many
  // threads can block in needs a more specific queue.
  WaitQueue any_event;
};

}  // namespace epochfs::client
