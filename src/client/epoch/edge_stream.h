#pragma once

#include <cstdint>
#include <deque>
#include <memory>
#include <optional>
#include <string>

#include "base/lifetime.h"
#include "client/epoch/backlog.h"
#include "client/epoch/epoch_supplier.h"
#include "client/link/session_lease.h"
#include "client/session_context.h"
#include "runtime/backoff.h"
#include "runtime/timer.h"

namespace epochfs::client {

// Streams the backlog to one edge, and reconnects after a failure.
class EdgeStream {
 public:
  // The last append built for any stream. Edges are usually level, so they share it.
  using SharedAppend = std::shared_ptr<const proto::Message>;

  // `on_change` runs when the result of get_durable_sequence changes.
  EdgeStream(SessionContext& context, const SessionLease& lease, const Backlog& backlog,
             std::string address, Task on_change);

  // Sends the epochs up to `last_sequence` and a new committed watermark, as the flow control
  // window permits.
  void send_epochs(Sequence last_sequence, SharedAppend& shared_append);

  // Absent unless the edge has answered on the current connection.
  [[nodiscard]] std::optional<Sequence> get_durable_sequence() const { return durable_sequence_; }
  [[nodiscard]] const std::string& get_address() const { return address_; }
  // Of the edge that has answered last. 0 before the first answer.
  [[nodiscard]] uint64_t get_credential_id() const { return credential_id_; }
  [[nodiscard]] uint64_t get_disk_id() const { return disk_id_; }
  [[nodiscard]] bool has_same_edge(const EdgeStream& other) const {
    return disk_id_ != 0 && disk_id_ == other.disk_id_ && credential_id_ == other.credential_id_;
  }

 private:
  struct Append {
    Sequence last_sequence = 0;
    uint64_t size_bytes = 0;
  };

  void connect_to_edge();
  void send_released_epochs(SharedAppend& shared_append);
  void receive_message(const proto::Message& message);
  void handle_failure(const std::string& error);
  // Returns null if the next epoch is spilled. send_released_epochs then runs after its load.
  [[nodiscard]] SharedAppend build_append();

  SessionContext& context_;
  const SessionLease& lease_;
  const Backlog& backlog_;
  SpilledEpochLoader loader_{context_.runtime, backlog_};
  std::string address_;
  Task on_change_;
  std::unique_ptr<Connection> connection_;
  std::optional<Sequence> durable_sequence_;
  uint64_t credential_id_ = 0;
  uint64_t disk_id_ = 0;
  uint64_t fence_id_ = 0;  // The latest that the edge has reported, first at `fence_time_`.
  TimePoint fence_time_;
  Sequence released_sequence_ = 0;  // Later epochs wait for send_epochs.
  Sequence sent_sequence_ = 0;
  Sequence sent_committed_sequence_ = 0;
  std::deque<Append> appends_;  // Not acknowledged yet.
  uint64_t unacknowledged_bytes_ = 0;
  bool is_failure_logged_ = false;
  Backoff backoff_{context_.runtime, {std::chrono::milliseconds(250), std::chrono::seconds(1)}};
  Timer reconnect_timer_;
  Lifetime lifetime_;
};

}  // namespace epochfs::client
