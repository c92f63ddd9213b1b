#include "client/epoch/reintegrator.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <chrono>
#include <iterator>
#include <memory>
#include <utility>

#include "base/compression.h"
#include "base/probe.h"
#include "client/epoch/batch_folder.h"
#include "client/link/reply_error.h"

namespace epochfs::client {
namespace {

constexpr size_t kMaxBatchCount = 64;
constexpr uint64_t kMaxBatchBytes = 32 * kMiB;
// Batches commit whole and in order, so large ones leave the link or the shard idle in turn.
constexpr uint64_t kPreferredBatchBytes = 2 * kMiB;
// Batches commit in order, so this must last while one connection recovers from a loss.
constexpr uint64_t kMaxInFlightBytes = 64 * kMiB;
// When the oldest epoch is due, those with at least this fraction of its age go with it.
constexpr int kFoldAgeDivisor = 3;
// The estimate of a batch counts the epochs that only the link compresses at their full size.
constexpr int kTransferEstimateDivisor = 4;
constexpr Duration kSendLimitPollInterval = std::chrono::milliseconds(1);

// A recovery transfers the epochs unfolded, from each edge. They may take this multiple of the
// link's limit.
constexpr uint64_t kUnfoldedLimitFactor = 2;

// Whether held epochs must be sent, so that writers do not reach `limit_bytes`. The newest quarter
// can always fold.
bool is_near_limit(uint64_t held_bytes, uint64_t in_flight_bytes, uint64_t limit_bytes) {
  return held_bytes >= limit_bytes / 4 && held_bytes + in_flight_bytes >= limit_bytes / 4 * 3;
}

}  // namespace

Reintegrator::Reintegrator(SessionContext& context, Backlog& backlog,
                           shared_cache::CacheClient& office_cache, Handlers handlers)
    : context_(context),
      backlog_(backlog),
      handlers_(std::move(handlers)),
      sender_(context, office_cache),
      link_estimator_(context,
                      [this] {
                        send_due_batches();
                        context_.retry_operations();
                      }),
      fold_timer_(context.runtime) {}

void Reintegrator::request_flush(Sequence sequence) {
  awaited_sequence_ = std::max(awaited_sequence_, sequence);
  sender_.expedite_batches(sequence);
  request_upload(sequence);
}

void Reintegrator::request_upload(Sequence sequence) {
  if (sequence > flush_sequence_) {
    flush_sequence_ = sequence;
    send_due_batches();
  }
}

void Reintegrator::add_send_limit(std::weak_ptr<const Sequence> last_sequence, Duration timeout) {
  expire_send_limits();
  send_limits_.push_back({std::move(last_sequence), context_.runtime.get_time() + timeout});
}

Sequence Reintegrator::expire_send_limits() {
  std::erase_if(send_limits_, [now = context_.runtime.get_time()](const SendLimit& limit) {
    return limit.last_sequence.expired() || now >= limit.deadline;
  });
  return send_limits_.empty() ? UINT64_MAX : *send_limits_.front().last_sequence.lock();
}

bool Reintegrator::has_capacity() const {
  return backlog_.get_size_bytes() < get_stored_limit_bytes() &&
         backlog_.get_held_upload_bytes() + in_flight_upload_bytes_ <
             link_estimator_.get_limit_bytes();
}

uint64_t Reintegrator::get_stored_limit_bytes() const {
  return std::min(context_.get_backlog_limit_bytes(),
                  kUnfoldedLimitFactor * link_estimator_.get_limit_bytes());
}

void Reintegrator::send_due_batches() {
  if (backlog_.get_held_upload_bytes() + in_flight_upload_bytes_ >=
      link_estimator_.get_limit_bytes() / 2) {
    link_estimator_.start_probe();
  }
  while (can_send_batch()) {
    const auto first = backlog_.find_epoch_after(backlog_.get_sent_sequence());
    const std::optional<EpochIterator> last_due = find_last_due_epoch(first);
    if (!last_due) {
      if (!fold_timer_.is_pending()) {
        fold_timer_.start_once(
            first->seal_time + context_.options.fold_duration - context_.runtime.get_time(),
            [this] { send_due_batches(); });
      }
      return;
    }
    BatchLimits limits = get_batch_limits((*last_due)->last_sequence);
    limits.max_last_sequence = expire_send_limits();
    if (first->last_sequence > limits.max_last_sequence) {
      send_limit_timer_.start_once(kSendLimitPollInterval, [this] { send_due_batches(); });
      return;
    }
    start_batch(first, first->first_sequence <= last_unfolded_sequence_
                           ? BatchSelection{1, first->size_bytes}
                           : select_batch(backlog_, limits));
  }
}

// While it is folded, a batch of small records takes several times its serialized size.
uint64_t Reintegrator::get_max_batch_bytes() const {
  return std::min(kMaxBatchBytes, context_.get_backlog_limit_bytes() / 4);
}

// Each batch rewrites most pages of a large directory that it changes. The batches of a flush
// therefore double, while the shard is busy with the earlier ones.
BatchLimits Reintegrator::get_batch_limits(Sequence due_sequence) const {
  const Sequence sent_sequence = backlog_.get_sent_sequence();
  Sequence last_sequence = sent_sequence + context_.options.epoch_mutation_count;
  uint64_t size_bytes = link_estimator_.get_limit_bytes() / 8;
  if (awaited_sequence_ > last_sequence) {
    last_sequence = std::clamp((2 * sent_sequence) - backlog_.get_committed_sequence(),
                               last_sequence, awaited_sequence_);
    size_bytes = std::max(size_bytes, in_flight_bytes_);
  }
  return {
      .max_bytes = get_max_batch_bytes(),
      .preferred_bytes = std::min({kPreferredBatchBytes, get_max_batch_bytes() / 4, size_bytes}),
      .preferred_last_sequence = std::min(due_sequence, last_sequence)};
}

bool Reintegrator::can_send_batch() const {
  if (is_stopped_ || backlog_.get_sent_sequence() >= backlog_.get_sealed_sequence()) {
    return false;
  }
  return batches_.empty() ||
         (batches_.size() < kMaxBatchCount &&
          in_flight_bytes_ < std::min(kMaxInFlightBytes, context_.get_backlog_limit_bytes() / 2));
}

std::optional<Reintegrator::EpochIterator> Reintegrator::find_last_due_epoch(
    const EpochIterator& first) const {
  const auto end = backlog_.get_epochs().end();
  if (is_near_limit(backlog_.get_held_memory_bytes(), in_flight_bytes_,
                    link_estimator_.is_probing() ? context_.get_backlog_limit_bytes()
                                                 : get_stored_limit_bytes()) ||
      (!link_estimator_.is_probing() &&
       is_near_limit(backlog_.get_held_upload_bytes(), in_flight_upload_bytes_,
                     link_estimator_.get_limit_bytes()))) {
    return std::prev(end);
  }
  if (flush_sequence_ > backlog_.get_sent_sequence()) {
    return std::min(backlog_.find_epoch_after(flush_sequence_ - 1), std::prev(end));
  }
  const TimePoint now = context_.runtime.get_time();
  const Duration fold_duration = context_.options.fold_duration;
  if (now - first->seal_time < fold_duration) {
    return std::nullopt;
  }
  return std::prev(std::ranges::upper_bound(first, end, now - (fold_duration / kFoldAgeDivisor), {},
                                            &SealedEpoch::seal_time));
}

void Reintegrator::start_batch(const EpochIterator& first, const BatchSelection& selection) {
  const auto end = first + static_cast<std::ptrdiff_t>(selection.epoch_count);
  const Sequence first_sequence = first->first_sequence;
  const uint64_t upload_bytes = backlog_.mark_epochs_sent(std::prev(end)->last_sequence);
  batches_.push_back({first_sequence, backlog_.get_sent_sequence(), selection, upload_bytes});
  context_.is_uploading = true;
  in_flight_upload_bytes_ += upload_bytes;
  in_flight_bytes_ += selection.folded_bytes;
  if (const auto change_set = selection.epoch_count == 1 ? first->change_set->find_data() : nullptr;
      change_set && !is_compressed_data(*change_set)) {
    send_batch(first_sequence, *change_set);
    return;
  }
  auto result = std::make_shared<std::optional<std::string>>();
  context_.runtime.run_in_background(
      [result, folder = BatchFolder(first, end), step_bytes = get_max_batch_bytes() / 4] {
        *result = folder.fold_batch(step_bytes);
      },
      folds_.guard_callback(
          [this, first_sequence, result] { send_batch(first_sequence, std::move(*result)); }));
}

void Reintegrator::send_batch(Sequence first_sequence, std::optional<std::string> change_set) {
  const auto batch = std::ranges::find(batches_, first_sequence, &Batch::first_sequence);
  if (batch == batches_.end()) {
    return;
  }
  if (!change_set) {
    batch->is_unreadable = true;
    reject_unreadable_batch();
    send_due_batches();
    return;
  }
  batch->size_bytes = change_set->size();
  batch->send_time = context_.runtime.get_time();
  link_estimator_.record_batch(batch->size_bytes);
  sender_.send_batch(
      first_sequence, *std::move(change_set),
      link_estimator_.get_transfer_duration(batch->upload_bytes) / kTransferEstimateDivisor,
      [this, batch = *batch](const proto::Message& reply) { receive_reply(batch, reply); });
}

void Reintegrator::receive_reply(const Batch& batch, const proto::Message& reply) {
  const Sequence committed_sequence =
      std::min(reply.commit_reply().committed_sequence(), backlog_.get_sealed_sequence());
  while (!batches_.empty() && batches_.front().last_sequence <= committed_sequence) {
    const Batch& committed = batches_.front();
    sender_.finish_committed_batch(committed.first_sequence);
    in_flight_bytes_ -= committed.selection.folded_bytes;
    in_flight_upload_bytes_ -= committed.upload_bytes;
    link_estimator_.record_commit(committed.size_bytes, committed.send_time);
    batches_.pop_front();
  }
  context_.is_uploading = !batches_.empty();
  backlog_.set_sent_sequence(std::max(backlog_.get_sent_sequence(), committed_sequence));
  handlers_.on_committed(committed_sequence);
  if (batch.last_sequence > committed_sequence) {
    handle_rejection(batch, reply.has_commit_reply() ? reply.commit_reply().rejection()
                                                     : get_reply_error(reply).message);
  }
  reject_unreadable_batch();
  send_due_batches();
  context_.retry_operations();
}

void Reintegrator::reject_unreadable_batch() {
  if (!batches_.empty() && batches_.front().is_unreadable) {
    handle_rejection(Batch(batches_.front()),
                     fmt::format("its file in state directory {:?} is unreadable or damaged",
                                 context_.options.spill_directory_path));
  }
}

void Reintegrator::handle_rejection(const Batch& batch, const std::string& reason) {
  PROBE("client.batch_rejected");
  spdlog::error("the batch from first_sequence={} to last_sequence={} was rejected: {}",
                batch.first_sequence, batch.last_sequence, reason);
  for (const Batch& abandoned : std::exchange(batches_, {})) {
    sender_.abandon_batch(abandoned.first_sequence);
  }
  folds_.cancel_callbacks();
  last_unfolded_sequence_ = std::max(last_unfolded_sequence_, backlog_.get_sent_sequence());
  flush_sequence_ = std::max(flush_sequence_, backlog_.get_sent_sequence());
  backlog_.set_sent_sequence(backlog_.get_committed_sequence());
  in_flight_bytes_ = 0;
  in_flight_upload_bytes_ = 0;
  link_estimator_.forget_batches();
  if (batch.selection.epoch_count == 1 &&
      batch.first_sequence == backlog_.get_sent_sequence() + 1) {
    is_stopped_ = true;
    handlers_.on_rejected(reason);
  } else {
    context_.link.reset_connections();
  }
}

}  // namespace epochfs::client
