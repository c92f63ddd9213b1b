#pragma once

#include <optional>

#include "base/lifetime.h"
#include "client/epoch/backlog.h"
#include "client/session_context.h"
#include "proto/edge.pb.h"

namespace epochfs::client {

// Returns `epoch` as an edge stores it and a recovery commits it. Returns nothing if it is
// spilled, except within the `on_loaded` of a SpilledEpochLoader.
[[nodiscard]] std::optional<proto::EdgeEpoch> make_edge_epoch(const SealedEpoch& epoch);

// Reads spilled epochs in a background job, because the disk of the state directory may hang.
class SpilledEpochLoader {
 public:
  SpilledEpochLoader(Runtime& runtime, const Backlog& backlog)
      : runtime_(runtime), backlog_(backlog) {}

  // Loads a run of about `run_bytes` after `sequence`, unless a job is running. Calls `on_loaded`
  // only if the first epoch is readable.
  void load_epochs(Sequence sequence, uint64_t run_bytes, Task on_loaded);
  // Whether the first epoch of the last job was unreadable.
  [[nodiscard]] bool has_failed() const { return has_failed_; }

 private:
  Runtime& runtime_;
  const Backlog& backlog_;
  bool is_job_running_ = false;
  bool has_failed_ = false;
  Lifetime lifetime_;
};

// Sends the recovery of the session the epochs that its edges do not supply, because they are full
// or unreachable.
class EpochSupplier {
 public:
  EpochSupplier(SessionContext& context, const Backlog& backlog)
      : context_(context), backlog_(backlog) {}

  // Answers SessionState.needs_epochs with a bounded run, unless one is in flight.
  void send_epochs(Sequence committed_sequence);
  // The recovery must then not wait for this client.
  [[nodiscard]] bool has_unreadable_epoch() const { return loader_.has_failed(); }

 private:
  SessionContext& context_;
  const Backlog& backlog_;
  SpilledEpochLoader loader_{context_.runtime, backlog_};
  bool is_sending_ = false;
};

}  // namespace epochfs::client
