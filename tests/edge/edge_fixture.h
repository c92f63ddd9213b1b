#pragma once

#include <gtest/gtest.h>

#include <memory>
#include <optional>
#include <vector>

#include "edge/edge_node.h"
#include "model/identifiers.h"
#include "proto/edge.pb.h"
#include "proto/message.pb.h"
#include "support/memory_append_log.h"
#include "support/simulated_world.h"

namespace epochfs::edge {

inline constexpr SessionId kSessionId = 7;
inline constexpr uint64_t kWriterCredentialId = 100;

// Epoch `index` counts from 1, and ends at sequence get_last_sequence(index).
constexpr Sequence get_last_sequence(uint64_t index) { return 10 * index; }
[[nodiscard]] proto::EdgeEpoch make_epoch(SessionId session_id, uint64_t index);

// One connection to the edge, and what arrived on it.
class EdgePeer {
 public:
  EdgePeer(SimulatedWorld& world, proto::Role role, uint64_t credential_id, SessionId session_id);

  // These take epoch indexes, and do not wait.
  void send_attach(uint64_t committed_index, uint64_t sealed_index);
  void send_epochs(uint64_t first_index, uint64_t last_index, uint64_t committed_index = 0);
  void send_watermark(uint64_t committed_index) { send_epochs(1, 0, committed_index); }
  void send_recover(uint64_t credential_id, uint64_t after_index);
  void send_discard(uint64_t credential_id, bool is_final = true);
  void send_request(proto::Message request);

  // Returns the reply to the last request, or an empty message if the connection closes first.
  proto::Message wait_for_reply();

  Sequence durable_sequence = 0;
  bool is_closed = false;

 private:
  SimulatedWorld& world_;
  SessionId session_id_;
  std::unique_ptr<Connection> connection_;
  uint64_t last_request_id_ = 0;
  std::optional<proto::Message> last_reply_;
};

struct RecoveredLog {
  uint64_t last_index = 0;
  bool is_complete = false;
  uint64_t reply_count = 0;  // With at least one epoch.
};

// An edge on a simulated disk.
class EdgeHarness {
 public:
  explicit EdgeHarness(uint64_t seed = 1);

  // Cuts the power, and starts the edge with `options` and, if given, another disk.
  void restart_edge(std::optional<MemoryLogDisk> replacement_disk = std::nullopt);
  // Returns a writer whose attachment the edge has answered or refused.
  std::unique_ptr<EdgePeer> attach_writer(SessionId session_id = kSessionId,
                                          uint64_t committed_index = 0, uint64_t sealed_index = 0);
  std::unique_ptr<EdgePeer> connect_peer(proto::Role role, uint64_t credential_id,
                                         SessionId session_id = kSessionId);
  // Reads a log to its end as a server, and verifies the content of each epoch.
  RecoveredLog recover_log(SessionId session_id = kSessionId, uint64_t after_index = 0);

  SimulatedWorld world;
  SimulatedProcess& process;
  EdgeNodeOptions options;
  MemoryLogDisk disk;
  std::unique_ptr<MemoryAppendLog> log;
  std::unique_ptr<EdgeNode> edge;
};

}  // namespace epochfs::edge
