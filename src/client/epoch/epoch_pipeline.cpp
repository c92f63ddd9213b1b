#include "client/epoch/epoch_pipeline.h"

#include <algorithm>
#include <utility>

#include "base/probe.h"
#include "model/cluster_map.h"
#include "model/epoch_encoding.h"

namespace epochfs::client {
namespace {

// A save goes to the datacenter once the edges have confirmed no epoch for this long.
constexpr Duration kEdgeSaveTimeout = std::chrono::milliseconds(150);
// Mutations under contended leases are sent soon, because a recall would wait for them.
constexpr Duration kUnbackedEpochDuration = std::chrono::milliseconds(10);

}  // namespace

EpochPipeline::EpochPipeline(SessionContext& context, const SessionLease& lease, ObjectCache& cache,
                             BlockCache& blocks, shared_cache::CacheClient& office_cache,
                             const std::vector<std::string>& edge_addresses,
                             std::function<void(const std::string& reason)> on_rejected)
    : context_(context),
      lease_(lease),
      cache_(cache),
      blocks_(blocks),
      open_epoch_(context.session_id),
      reintegrator_(context, backlog_, office_cache,
                    {.on_committed = [this](Sequence sequence) { handle_commit(sequence); },
                     .on_rejected = std::move(on_rejected)}),
      edges_(context, lease, backlog_, edge_addresses,
             {.on_change = [this] { handle_edge_change(); },
              .on_flush_needed = [this](Sequence sequence) { request_flush(sequence); }}),
      compressor_(context.runtime, backlog_,
                  [this] {
                    edges_.send_epochs(compressor_.get_ready_sequence());
                    context_.retry_operations();
                  }),
      seal_timer_(context.runtime),
      save_timer_(context.runtime) {}

void EpochPipeline::follow_cluster_map(const proto::ClusterMap& cluster_map) {
  edges_.follow_cluster_map(cluster_map);
}

OpenEpoch& EpochPipeline::begin_mutation(bool is_edge_backed, bool awaits_save) {
  begin_sequence(is_edge_backed);
  last_returned_sequence_ = last_user_sequence_ = get_accepted_sequence();
  if (!awaits_save) {
    last_immediate_sequence_ = last_returned_sequence_;
  }
  // A write-back has no caller that requests its save, although sync(2) may have started it.
  if (context_.options.saves_each_mutation && !write_back_save_timer_.is_pending()) {
    write_back_save_timer_.start_once(Duration::zero(),
                                      [this] { request_save(last_returned_sequence_); });
  }
  return open_epoch_;
}

OpenEpoch& EpochPipeline::begin_pending_mutation() {
  begin_pending_sequence();
  last_user_sequence_ = get_accepted_sequence();
  return open_epoch_;
}

OpenEpoch& EpochPipeline::begin_bookkeeping(bool is_edge_backed) {
  return is_edge_backed || !has_edges() ? begin_sequence(is_edge_backed) : begin_pending_sequence();
}

OpenEpoch& EpochPipeline::begin_pending_sequence() {
  seal_epoch();
  is_open_epoch_pending_ = true;
  // The empty epoch that the edges get needs no lease, so it delays no save.
  open_epoch_.begin_mutation(/*is_edge_backed=*/true);
  return open_epoch_;
}

OpenEpoch& EpochPipeline::begin_sequence(bool is_edge_backed) {
  // Without edges no lease needs to survive expiry, and all epochs are held alike.
  if (!is_edge_backed && !has_edges()) {
    is_edge_backed = true;
    last_edgeless_sequence_ = get_accepted_sequence() + 1;
  }
  // An epoch that is not edge-backed is sent at once, and a cut can discard it.
  if (is_edge_backed != open_epoch_.is_edge_backed()) {
    seal_epoch();
  }
  if (!is_edge_backed && open_epoch_.is_edge_backed()) {
    seal_timer_.start_once(std::min(kUnbackedEpochDuration, context_.options.epoch_duration),
                           [this] { seal_epoch(); });
  } else if (!seal_timer_.is_pending()) {
    // The timer outlives an earlier seal, which spares a restart per save.
    seal_timer_.start_once(context_.options.epoch_duration, [this] { seal_epoch(); });
  }
  open_epoch_.begin_mutation(is_edge_backed);
  return open_epoch_;
}

void EpochPipeline::end_mutation() {
  if (const InodeId inode_id = open_epoch_.take_cancelled_id(); inode_id != 0) {
    blocks_.erase_file(inode_id);
    cache_.erase_if_destroyed(inode_id, get_accepted_sequence());
  }
  if (is_open_epoch_pending_ ||
      open_epoch_.get_size_bytes() >=
          std::min(context_.options.epoch_bytes, context_.get_data_limit_bytes() / 4) ||
      get_accepted_sequence() - backlog_.get_sealed_sequence() >=
          context_.options.epoch_mutation_count) {
    seal_epoch();
  }
}

void EpochPipeline::seal_epoch() {
  if (!open_epoch_.is_empty()) {
    append_open_epoch();
    edges_.send_epochs(compressor_.get_ready_sequence());
  }
}

std::shared_ptr<const Sequence> EpochPipeline::withhold_mutations(Duration timeout) {
  seal_epoch();
  auto last_sequence = std::make_shared<const Sequence>(get_accepted_sequence());
  reintegrator_.add_send_limit(last_sequence, timeout);
  return last_sequence;
}

void EpochPipeline::append_open_epoch() {
  SealedEpoch sealed = open_epoch_.seal_epoch(blocks_, backlog_.get_sent_sequence());
  sealed.seal_time = context_.runtime.get_time();
  sealed.is_pending = std::exchange(is_open_epoch_pending_, false);
  backlog_.append_epoch(std::move(sealed));
  const SealedEpoch& epoch = backlog_.get_epochs().back();
  if (!epoch.is_edge_backed) {
    unbacked_sequences_.push_back(epoch.first_sequence);
  }
  if (!epoch.is_edge_backed || epoch.is_pending) {
    reintegrator_.request_flush(epoch.last_sequence);
  }
  reintegrator_.send_due_batches();
  if (has_edges()) {
    compressor_.compress_newest_epoch();
  }
}

bool EpochPipeline::request_save(Sequence sequence) {
  update_saved_sequence();
  if (sequence <= saved_sequence_) {
    return true;
  }
  if (!edges_.is_available() || get_committed_sequence() < last_edgeless_sequence_) {
    return request_flush(sequence);
  }
  if (sequence > compressor_.get_ready_sequence()) {
    if (sequence > backlog_.get_sealed_sequence()) {
      append_open_epoch();
    }
    compressor_.start_save_timeout();
    edges_.send_epochs_to_majority(compressor_.get_ready_sequence());
  }
  requested_save_sequence_ = std::max(requested_save_sequence_, sequence);
  if (!save_timer_.is_pending()) {
    start_save_timer();
  }
  return false;
}

void EpochPipeline::handle_edge_change() {
  const Sequence previous_sequence = saved_sequence_;
  update_saved_sequence();
  if (!edges_.is_available()) {
    request_flush(requested_save_sequence_);
  }
  if (saved_sequence_ > previous_sequence) {
    context_.retry_operations();
  }
}

void EpochPipeline::start_save_timer() {
  save_timer_.start_once(kEdgeSaveTimeout, [this, initial_sequence = saved_sequence_] {
    if (saved_sequence_ == initial_sequence) {
      PROBE("client.edge_save_timeout");
      request_flush(requested_save_sequence_);
    } else if (requested_save_sequence_ > saved_sequence_) {
      start_save_timer();
    }
  });
}

bool EpochPipeline::request_upload(Sequence sequence) {
  if (sequence > backlog_.get_sealed_sequence()) {
    seal_epoch();
  }
  reintegrator_.request_upload(sequence);
  return sequence <= get_committed_sequence();
}

bool EpochPipeline::request_flush(Sequence sequence) {
  if (sequence > backlog_.get_sealed_sequence()) {
    seal_epoch();
  }
  reintegrator_.request_flush(sequence);
  return sequence <= get_committed_sequence();
}

Sequence EpochPipeline::get_last_observable_sequence() const {
  return std::max(last_immediate_sequence_, std::min(saved_sequence_, last_returned_sequence_));
}

bool EpochPipeline::has_capacity() const { return reintegrator_.has_capacity(); }

void EpochPipeline::handle_commit(Sequence sequence) {
  blocks_.handle_commit(sequence);
  while (!backlog_.get_epochs().empty() &&
         backlog_.get_epochs().front().last_sequence <= sequence) {
    const SealedEpoch epoch = backlog_.remove_oldest_epoch();
    for (const DestroyedObject& object : epoch.destroyed_objects) {
      cache_.erase_if_destroyed(object.inode_id, epoch.last_sequence);
    }
    if (!epoch.is_edge_backed) {
      unbacked_sequences_.pop_front();
    }
  }
  update_saved_sequence();
  edges_.send_epochs(compressor_.get_ready_sequence());
}

void EpochPipeline::update_saved_sequence() {
  saved_sequence_ = std::max(saved_sequence_, get_committed_sequence());
  // While the lease is valid, the recovery that must find the edges' epochs has not started.
  if (lease_.is_valid() && get_committed_sequence() >= last_edgeless_sequence_) {
    const Sequence backed_sequence =
        unbacked_sequences_.empty() ? last_returned_sequence_ : unbacked_sequences_.front() - 1;
    saved_sequence_ =
        std::max(saved_sequence_, std::min(edges_.get_durable_sequence(), backed_sequence));
  }
}

}  // namespace epochfs::client
