#include "client/operation/condition_queues.h"

namespace epochfs::client {

void ConditionQueues::wake_satisfied_waiters(const Session& session) {
  if (session.lease.is_usable()) {
    session_lease.wake_all_waiters();
  }
  // Destroying a queue wakes its waiters.
  saves.erase(saves.begin(), saves.upper_bound(session.pipeline.get_saved_sequence()));
  commits.erase(commits.begin(), commits.upper_bound(session.pipeline.get_committed_sequence()));
  any_event.wake_all_waiters();
}

bool ConditionQueues::wake_resource_waiter(const Session& session) {
  return (session.memory.has_capacity() && memory.wake_first_waiter()) ||
         (session.fetcher.get_unused_budget_bytes() != 0 && prefetch_budget.wake_first_waiter());
}

}  // namespace epochfs::client
