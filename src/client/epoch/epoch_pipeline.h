#pragma once

#include <deque>
#include <functional>
#include <string>
#include <vector>

#include "client/cache/object_cache.h"
#include "client/epoch/backlog.h"
#include "client/epoch/edge_quorum.h"
#include "client/epoch/epoch_compressor.h"
#include "client/epoch/open_epoch.h"
#include "client/epoch/reintegrator.h"
#include "client/link/session_lease.h"

namespace epochfs::client {

// Carries a session's mutations from acceptance to commit: it seals epochs, passes them to the
// edges and the reintegrator, and decides what is saved.
class EpochPipeline {
 public:
  EpochPipeline(SessionContext& context, const SessionLease& lease, ObjectCache& cache,
                BlockCache& blocks, shared_cache::CacheClient& office_cache,
                const std::vector<std::string>& edge_addresses,
                std::function<void(const std::string& reason)> on_rejected);

  // Brackets the recording of one mutation. Bookkeeping is a mutation whose loss no user notices.
  // With `awaits_save`, no call observes the mutation until it is saved; see PendingMutations.
  OpenEpoch& begin_mutation(bool is_edge_backed, bool awaits_save);
  // A mutation whose call waits for the commit; see PendingMutations. It gets its own epoch, which
  // the edges store empty. Bookkeeping that is not edge-backed is treated alike.
  OpenEpoch& begin_pending_mutation();
  OpenEpoch& begin_bookkeeping(bool is_edge_backed);
  void end_mutation();

  // Each starts what is needed for the mutations up to `sequence`, and returns whether they have
  // reached that state. The waiting operations are retried when they do.
  bool request_save(Sequence sequence);
  bool request_flush(Sequence sequence);
  // A flush that may wait for the encoding of its batches, to spare the link.
  bool request_upload(Sequence sequence);
  // Whether the backlog can take another mutation. If not, it is draining.
  [[nodiscard]] bool has_capacity() const;
  void seal_epoch();
  // Implements Client::withhold_mutations. The edges still receive them.
  [[nodiscard]] std::shared_ptr<const Sequence> withhold_mutations(Duration timeout);

  [[nodiscard]] Sequence get_accepted_sequence() const {
    return open_epoch_.get_accepted_sequence();
  }
  // The last mutation that is not bookkeeping.
  [[nodiscard]] Sequence get_last_user_sequence() const { return last_user_sequence_; }
  // The last mutation that is neither bookkeeping nor pending: its call returned before its commit.
  [[nodiscard]] Sequence get_last_returned_sequence() const { return last_returned_sequence_; }
  // The same without the unsaved mutations with `awaits_save`. A session that ends before the
  // commit of this sequence has lost a mutation that a call may have observed.
  [[nodiscard]] Sequence get_last_observable_sequence() const;
  [[nodiscard]] Sequence get_saved_sequence() const { return saved_sequence_; }
  [[nodiscard]] Sequence get_committed_sequence() const {
    return backlog_.get_committed_sequence();
  }
  // Whether an uncommitted mutation has returned although the edges cannot save it.
  [[nodiscard]] bool has_unbacked_mutations() const {
    return !unbacked_sequences_.empty() || !open_epoch_.is_edge_backed();
  }
  [[nodiscard]] const Backlog& get_backlog() const { return backlog_; }
  [[nodiscard]] bool has_edges() const { return edges_.get_edge_count() > 0; }
  [[nodiscard]] const EdgeQuorum& get_edges() const { return edges_; }
  void follow_cluster_map(const proto::ClusterMap& cluster_map);

 private:
  OpenEpoch& begin_sequence(bool is_edge_backed);
  OpenEpoch& begin_pending_sequence();
  // Moves the open epoch, which is not empty, to the backlog without telling the edges.
  void append_open_epoch();
  void handle_edge_change();
  void handle_commit(Sequence sequence);
  void update_saved_sequence();
  void start_save_timer();

  SessionContext& context_;
  const SessionLease& lease_;
  ObjectCache& cache_;
  BlockCache& blocks_;
  OpenEpoch open_epoch_;
  Backlog backlog_{context_};
  Reintegrator reintegrator_;
  EdgeQuorum edges_;
  EpochCompressor compressor_;
  std::deque<Sequence> unbacked_sequences_;  // The first of each such epoch in the backlog.
  Sequence last_user_sequence_ = 0;
  Sequence last_returned_sequence_ = 0;
  Sequence last_immediate_sequence_ = 0;  // Of begin_mutation without `awaits_save`.
  bool is_open_epoch_pending_ = false;
  Sequence saved_sequence_ = 0;
  // The last mutation that counted as edge-backed only because the site had no edges. Edges that
  // are added later save nothing until it is committed.
  Sequence last_edgeless_sequence_ = 0;
  Sequence requested_save_sequence_ = 0;
  Timer seal_timer_;
  Timer save_timer_;
  Timer write_back_save_timer_{context_.runtime};
};

}  // namespace epochfs::client
