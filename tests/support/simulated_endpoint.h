#pragma once

#include <cstdint>
#include <deque>
#include <memory>
#include <optional>
#include <string>

#include "support/simulated_network.h"

namespace epochfs {

// One end of a simulated connection. Internal to SimulatedNetwork.
struct SimulatedNetwork::Endpoint {
  struct Segment {
    Duration departure_time;  // When its last byte leaves the sender.
    Duration arrival_time;
    std::string payload;
    bool is_end_of_stream = false;
  };

  uint64_t id = 0;
  uint64_t connection_id = id;  // The id of the initiating end.
  SimulatedProcess* process = nullptr;
  ConnectOptions options;
  std::string peer_address;
  std::optional<uint64_t> cluster_id;  // Of the connecting process.
  // Both are null until the handshake completes. `peer` is null again once this end is closed.
  SimulatedProcess* peer_process = nullptr;
  EndpointPointer peer;

  Connection::Handlers handlers;
  std::deque<Segment> unsent_segments;  // Sent before the handshake completed.
  std::deque<Segment> incoming_segments;
  Duration last_departure_time{0};
  uint64_t sent_bytes = 0;
  uint64_t received_bytes = 0;
  uint64_t timeout_task_id = 0;
  std::shared_ptr<const proto::Message> stall_message;
  Duration stall_message_time{0};  // Of the latest call of set_stall_message.
  bool has_stall_task = false;
  bool is_closed = false;
  bool is_reset = false;  // It exchanges nothing more, and its failure is scheduled.
  bool are_keepalives_delayed = false;
  bool has_pending_task = false;  // A handshake or a delivery is scheduled.
};

}  // namespace epochfs
