#include "client/epoch/reintegrator.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <iterator>
#include <memory>
#include <utility>
#include <vector>

#include "base/probe.h"
#include "client/epoch/batch_selection.h"
#include "client/link/reply_error.h"
#include "model/fold.h"

namespace epochfs::client {
namespace {

constexpr size_t kMaxBatchCount = 64;
constexpr uint64_t kMaxBatchBytes = 32 * kMiB;
// Batches commit in order, so this must last while one connection recovers from a loss.
constexpr uint64_t kMaxInFlightBytes = 64 * kMiB;
constexpr uint64_t kMaxHeldBytes = 64 * kMiB;
// When the oldest epoch is due, those with at least this fraction of its age go with it.
constexpr int kFoldAgeDivisor = 3;

std::string fold_change_sets(const std::vector<std::shared_ptr<const std::string>>& change_sets) {
  ChangeSetFolder folder;
  for (const auto& serialized : change_sets) {
    folder.append_change_set(*serialized);
  }
  return std::move(folder).take_serialized_result();
}

}  // namespace

Reintegrator::Reintegrator(SessionContext& context, const Backlog& backlog, Handlers handlers)
    : context_(context),
      backlog_(backlog),
      handlers_(std::move(handlers)),
      sender_(context),
      fold_timer_(context.runtime) {}

void Reintegrator::request_flush(Sequence sequence) {
  if (sequence > flush_sequence_) {
    flush_sequence_ = sequence;
    send_due_batches();
  }
}

void Reintegrator::send_due_batches() {
  // While it is folded, a batch of small records takes several times its serialized size.
  const uint64_t max_batch_bytes = std::min(kMaxBatchBytes, context_.get_backlog_limit_bytes() / 4);
  while (can_send_batch()) {
    const auto first = backlog_.find_epoch_after(sent_sequence_);
    const std::optional<EpochIterator> last_due = find_last_due_epoch(first);
    if (!last_due) {
      if (!fold_timer_.is_pending()) {
        fold_timer_.start_once(
            first->seal_time + context_.options.fold_duration - context_.runtime.get_time(),
            [this] { send_due_batches(); });
      }
      return;
    }
    start_batch(first,
                first->first_sequence <= last_unfolded_sequence_
                    ? 1
                    : select_batch_length(backlog_.get_epochs(), first, *last_due, max_batch_bytes,
                                          context_.options.epoch_mutation_count));
  }
}

bool Reintegrator::can_send_batch() const {
  if (is_stopped_ || sent_sequence_ >= backlog_.get_sealed_sequence()) {
    return false;
  }
  const uint64_t in_flight_bytes =
      backlog_.get_size_bytes() - backlog_.get_bytes_after(sent_sequence_);
  return batches_.empty() ||
         (batches_.size() < kMaxBatchCount &&
          in_flight_bytes < std::min(kMaxInFlightBytes, context_.get_backlog_limit_bytes() / 2));
}

std::optional<Reintegrator::EpochIterator> Reintegrator::find_last_due_epoch(
    const EpochIterator& first) const {
  const auto end = backlog_.get_epochs().end();
  if (backlog_.get_bytes_after(sent_sequence_) >=
      std::min(kMaxHeldBytes, context_.get_backlog_limit_bytes() / 2)) {
    return std::prev(end);
  }
  if (flush_sequence_ > sent_sequence_) {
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

void Reintegrator::start_batch(const EpochIterator& first, size_t epoch_count) {
  const auto end = first + static_cast<std::ptrdiff_t>(epoch_count);
  const Sequence first_sequence = first->first_sequence;
  sent_sequence_ = std::prev(end)->last_sequence;
  batches_.push_back({first_sequence, sent_sequence_, epoch_count});
  if (epoch_count == 1) {
    send_batch(first_sequence, *first->change_set);
    return;
  }
  std::vector<std::shared_ptr<const std::string>> change_sets;
  std::transform(first, end, std::back_inserter(change_sets),
                 [](const SealedEpoch& epoch) { return epoch.change_set; });
  auto result = std::make_shared<std::string>();
  context_.runtime.run_in_background(
      [result, change_sets = std::move(change_sets)] { *result = fold_change_sets(change_sets); },
      folds_.guard_callback(
          [this, first_sequence, result] { send_batch(first_sequence, std::move(*result)); }));
}

void Reintegrator::send_batch(Sequence first_sequence, std::string change_set) {
  const auto batch = std::ranges::find(batches_, first_sequence, &Batch::first_sequence);
  if (batch == batches_.end()) {
    return;
  }
  sender_.send_batch(
      first_sequence, std::move(change_set),
      [this, batch = *batch](const proto::Message& reply) { receive_reply(batch, reply); });
}

void Reintegrator::receive_reply(const Batch& batch, const proto::Message& reply) {
  const Sequence committed_sequence =
      std::min(reply.commit_reply().committed_sequence(), backlog_.get_sealed_sequence());
  while (!batches_.empty() && batches_.front().last_sequence <= committed_sequence) {
    sender_.abandon_batch(batches_.front().first_sequence);
    batches_.pop_front();
  }
  sent_sequence_ = std::max(sent_sequence_, committed_sequence);
  handlers_.on_committed(committed_sequence);
  if (batch.last_sequence > committed_sequence) {
    handle_rejection(batch, reply.has_commit_reply() ? reply.commit_reply().rejection()
                                                     : get_reply_error(reply).message);
  }
  send_due_batches();
  context_.retry_operations();
}

void Reintegrator::handle_rejection(const Batch& batch, const std::string& reason) {
  PROBE("client.batch_rejected");
  spdlog::error("the batch from first_sequence={} to last_sequence={} was rejected: {}",
                batch.first_sequence, batch.last_sequence, reason);
  for (const Batch& abandoned : std::exchange(batches_, {})) {
    sender_.abandon_batch(abandoned.first_sequence);
  }
  folds_.cancel_callbacks();
  last_unfolded_sequence_ = std::max(last_unfolded_sequence_, sent_sequence_);
  flush_sequence_ = std::max(flush_sequence_, sent_sequence_);
  sent_sequence_ = backlog_.get_committed_sequence();
  if (batch.epoch_count == 1 && batch.first_sequence == sent_sequence_ + 1) {
    is_stopped_ = true;
    handlers_.on_rejected(reason);
  } else {
    context_.link.reset_connections();
  }
}

}  // namespace epochfs::client
