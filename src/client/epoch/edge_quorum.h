#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "client/epoch/edge_stream.h"

namespace epochfs::client {

// Streams the backlog to the session's edges, and keeps the coordinator informed of whether the
// session's recovery must read them. An address may lead to any edge, so an edge counts
// once, and only while the coordinator has recorded its credential.
class EdgeQuorum {
 public:
  struct Handlers {
    Task on_change;  // A getter's result may have changed.
    // Must flush the mutations up to the sequence.
    std::function<void(Sequence)> on_flush_needed;
  };

  EdgeQuorum(SessionContext& context, const SessionLease& lease, const Backlog& backlog,
             const std::vector<std::string>& addresses, Handlers handlers);

  // Moves to the edges that `cluster_map` assigns to the session: it has what the present ones may
  // have saved committed, detaches from them, and attaches to the new ones.
  void follow_cluster_map(const proto::ClusterMap& cluster_map);

  // Sends the epochs up to `last_sequence`. Call it when the backlog has changed.
  void send_epochs(Sequence last_sequence);
  // The same, but only a majority gets the epochs at once. The other edges get them a few
  // milliseconds later, together with those sealed meanwhile.
  void send_epochs_to_majority(Sequence last_sequence);

  // Whether the edges can save new epochs now.
  [[nodiscard]] bool is_available() const { return is_attached() && has_majority(); }
  // Recovery will find the epochs up to here, if it starts later. 0 unless is_available().
  [[nodiscard]] Sequence get_durable_sequence() const;

  [[nodiscard]] bool is_attached() const { return state_ == State::kAttached; }
  [[nodiscard]] size_t get_edge_count() const { return streams_.size(); }
  [[nodiscard]] size_t get_connected_edge_count() const;

 private:
  using CredentialIds = absl::InlinedVector<uint64_t, 5>;

  enum class State : uint8_t {
    kDetached,
    kAttaching,
    kAttached,
    kDraining,  // Waits for the commit of what the edges may have saved.
    kDetaching,
  };

  [[nodiscard]] bool has_majority() const {
    return get_connected_edge_count() > streams_.size() / 2;
  }
  // Returns a stream for each distinct connected edge, in descending order of the durable sequence.
  [[nodiscard]] absl::InlinedVector<EdgeStream*, 5> list_connected_streams() const;
  // Returns the credential that has answered last at each of `addresses_`, or 0.
  [[nodiscard]] CredentialIds list_credential_ids() const;
  [[nodiscard]] CredentialIds list_disk_ids() const;  // The same for the disks.
  void send_epochs_to_first(size_t edge_count);
  void update_attachment();
  void start_draining();
  void connect_to_edges();
  void receive_attachment_reply(uint64_t change_number, const proto::Message& reply);
  void send_attachment(bool is_attached);

  SessionContext& context_;
  const SessionLease& lease_;
  const Backlog& backlog_;
  Handlers handlers_;
  std::vector<std::unique_ptr<EdgeStream>> streams_;
  std::vector<std::string> addresses_;           // Of `streams_`.
  std::vector<std::string> assigned_addresses_;  // By the latest cluster map.
  CredentialIds sent_credential_ids_;            // Of the latest SetEdgeAttachmentRequest.
  CredentialIds sent_disk_ids_;                  // The same.
  CredentialIds recorded_credential_ids_;  // Those of them that the coordinator is known to have.
  State state_ = State::kDetached;
  Sequence released_sequence_ = 0;
  Sequence drain_sequence_ = 0;
  uint64_t change_number_ = 0;
  Timer retry_timer_{context_.runtime};
  Timer detach_timer_;
  Timer minority_timer_;
};

}  // namespace epochfs::client
