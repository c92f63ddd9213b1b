#pragma once

#include "client/epoch/backlog.h"
#include "client/session_context.h"
#include "proto/edge.pb.h"

namespace epochfs::client {

// Returns `epoch` as an edge stores it and a recovery commits it.
[[nodiscard]] proto::EdgeEpoch make_edge_epoch(const SealedEpoch& epoch);

// Sends the recovery of the session the epochs that its edges do not supply, because they are full
// or unreachable.
class EpochSupplier {
 public:
  EpochSupplier(SessionContext& context, const Backlog& backlog)
      : context_(context), backlog_(backlog) {}

  // Answers SessionState.needs_epochs with a bounded run, unless one is in flight.
  void send_epochs(Sequence committed_sequence);

 private:
  SessionContext& context_;
  const Backlog& backlog_;
  bool is_sending_ = false;
};

}  // namespace epochfs::client
