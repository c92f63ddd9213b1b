#include "client/epoch/backlog.h"

#include <algorithm>
#include <utility>

#include "base/check.h"

namespace epochfs::client {
namespace {

// Compression at most doubles the backlog, because the time of its commit follows the original
// size.
uint64_t get_memory_bytes(const SealedEpoch& epoch) {
  return sizeof(epoch) +
         std::max<uint64_t>(epoch.change_set->get_size_bytes(), epoch.size_bytes / 2);
}

uint64_t get_upload_bytes(const SealedEpoch& epoch) {
  const uint64_t live_bytes = epoch.size_bytes - std::min(epoch.size_bytes, epoch.cancelled_bytes);
  return live_bytes * epoch.change_set->get_size_bytes() / epoch.size_bytes;
}

}  // namespace

void Backlog::append_epoch(SealedEpoch epoch) {
  CHECK(epoch.first_sequence == get_sealed_sequence() + 1);
  epoch.size_bytes = epoch.change_set->get_size_bytes();
  epoch.begin_offset_bytes = total_bytes_;
  total_bytes_ += get_memory_bytes(epoch);
  memory_bytes_ += get_memory_bytes(epoch);
  spiller_.add_change_set(epoch.change_set, memory_bytes_);
  epochs_.push_back(std::move(epoch));
  merge_cancellations(epochs_.back().cancellations);
  count_held_epoch(epochs_.back());
}

void Backlog::replace_change_set(Sequence first_sequence, std::string compressed_change_set) {
  if (first_sequence <= committed_sequence_) {
    return;
  }
  SealedEpoch& epoch = get_epoch(first_sequence);
  const uint64_t previous_memory_bytes = get_memory_bytes(epoch);
  const uint64_t previous_upload_bytes = get_upload_bytes(epoch);
  epoch.change_set = std::make_shared<StoredChangeSet>(std::move(compressed_change_set));
  memory_bytes_ -= previous_memory_bytes - get_memory_bytes(epoch);
  spiller_.add_change_set(epoch.change_set, memory_bytes_);
  if (first_sequence > sent_sequence_) {
    held_upload_bytes_ -= previous_upload_bytes - get_upload_bytes(epoch);
    held_memory_bytes_ -= previous_memory_bytes - get_memory_bytes(epoch);
  }
}

void Backlog::set_sent_sequence(Sequence sequence) {
  if (std::exchange(sent_sequence_, sequence) != sequence) {
    count_held_epochs(get_sealed_sequence());
  }
}

uint64_t Backlog::mark_epochs_sent(Sequence last_sequence) {
  count_held_epochs(last_sequence);
  const uint64_t upload_bytes = held_upload_bytes_;
  set_sent_sequence(last_sequence);
  return upload_bytes;
}

SealedEpoch Backlog::remove_oldest_epoch() {
  SealedEpoch epoch = std::move(epochs_.front());
  CHECK(epoch.last_sequence <= sent_sequence_);
  epochs_.pop_front();
  committed_sequence_ = epoch.last_sequence;
  memory_bytes_ -= get_memory_bytes(epoch);
  return epoch;
}

SealedEpoch& Backlog::get_epoch(Sequence sequence) {
  return *std::ranges::lower_bound(epochs_, sequence, {}, &SealedEpoch::last_sequence);
}

// Drops those that no further batch can use, and joins neighbors that name the same epochs.
void Backlog::merge_cancellations(std::vector<Cancellation>& cancellations) {
  for (const Cancellation& next : std::exchange(cancellations, {})) {
    if (next.required_sequence <= sent_sequence_) {
      continue;
    }
    const Sequence source_sequence = get_epoch(next.source_sequence).first_sequence;
    const Sequence required_sequence = get_epoch(next.required_sequence).first_sequence;
    if (cancellations.empty() || cancellations.back().source_sequence != source_sequence ||
        cancellations.back().required_sequence != required_sequence) {
      cancellations.push_back({source_sequence, required_sequence});
    }
    cancellations.back().size_bytes += next.size_bytes;
  }
}

// Computes the totals of the held epochs as if the backlog ended at `last_sequence`.
void Backlog::count_held_epochs(Sequence last_sequence) {
  held_memory_bytes_ = 0;
  held_upload_bytes_ = 0;
  for (auto epoch = epochs_.begin() + (find_epoch_after(sent_sequence_) - epochs_.cbegin());
       epoch != epochs_.end() && epoch->last_sequence <= last_sequence; ++epoch) {
    count_held_epoch(*epoch);
  }
}

void Backlog::count_held_epoch(SealedEpoch& epoch) {
  epoch.cancelled_bytes = 0;
  held_memory_bytes_ += get_memory_bytes(epoch);
  held_upload_bytes_ += epoch.change_set->get_size_bytes();
  for (const Cancellation& cancellation : epoch.cancellations) {
    if (cancellation.required_sequence > sent_sequence_) {
      SealedEpoch& source = get_epoch(cancellation.source_sequence);
      held_upload_bytes_ -= get_upload_bytes(source);
      source.cancelled_bytes += cancellation.size_bytes;
      held_upload_bytes_ += get_upload_bytes(source);
    }
  }
}

Backlog::Epochs::const_iterator Backlog::find_epoch_after(Sequence sequence) const {
  return std::ranges::upper_bound(epochs_, sequence, {}, &SealedEpoch::last_sequence);
}

uint64_t Backlog::get_bytes_after(Sequence sequence) const {
  const auto epoch = find_epoch_after(sequence);
  return epoch == epochs_.end() ? 0 : total_bytes_ - epoch->begin_offset_bytes;
}

}  // namespace epochfs::client
