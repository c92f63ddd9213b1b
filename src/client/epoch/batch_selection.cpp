#include "client/epoch/batch_selection.h"

#include <algorithm>
#include <iterator>

#include "model/limits.h"

namespace epochfs::client {
namespace {

// Batches commit whole and in order, so large ones leave the link or the shard idle in turn.
constexpr uint64_t kPreferredBatchBytes = 2 * kMiB;
// A longer batch is worth its longer task if it cancels this fraction of the objects that it
// creates, and leaves a bounded number of changes.
constexpr int64_t kMinCancelledDivisor = 4;
constexpr int64_t kMaxFoldedObjectCount = 32768;
// Bounds the memory of folding and parsing, and stays far below what a server refuses.
constexpr uint64_t kMaxBatchRecordCount = kMaxChangeSetRecordCount / 4;

// Returns the length of the longest batch from `first` up to `end` within that limit, at least 1.
std::ptrdiff_t count_epochs_within_record_limit(const Backlog::Epochs::const_iterator& first,
                                                const Backlog::Epochs::const_iterator& end) {
  uint64_t record_count = 0;
  const auto limit = std::find_if(first, end, [&](const SealedEpoch& epoch) {
    record_count += epoch.record_count;
    return record_count > kMaxBatchRecordCount;
  });
  return std::max<std::ptrdiff_t>(limit - first, 1);
}

// Returns the length of the longest such batch from `first` up to `end`, or 0.
std::ptrdiff_t find_well_folding_length(const Backlog::Epochs::const_iterator& first,
                                        const Backlog::Epochs::const_iterator& end) {
  std::ptrdiff_t length = 0;
  int64_t created_count = 0;
  int64_t cancelled_count = 0;
  int64_t object_count = 0;
  // A cancellation removes a creation and a destruction.
  for (auto epoch = first;
       epoch != end && object_count - (2 * cancelled_count) <= kMaxFoldedObjectCount; ++epoch) {
    object_count += epoch->object_count;
    created_count += epoch->created_object_count;
    if (epoch->first_cancelled_sequence >= first->first_sequence) {
      cancelled_count += epoch->cancelled_object_count;
    }
    if (kMinCancelledDivisor * cancelled_count > created_count) {
      length = epoch - first + 1;
    }
  }
  return length;
}

}  // namespace

size_t select_batch_length(const Backlog::Epochs& epochs,
                           const Backlog::Epochs::const_iterator& first,
                           const Backlog::Epochs::const_iterator& last_due,
                           uint64_t max_batch_bytes, uint64_t preferred_mutation_count) {
  const auto count_epochs_within = [&](uint64_t size_bytes) {
    const auto end =
        std::ranges::upper_bound(first, epochs.end(), first->begin_offset_bytes + size_bytes, {},
                                 &SealedEpoch::end_offset_bytes);
    return std::max<std::ptrdiff_t>(end - first, 1);
  };
  const auto mutation_end = std::ranges::lower_bound(
      first + 1, epochs.end(), first->first_sequence + preferred_mutation_count, {},
      &SealedEpoch::last_sequence);
  const std::ptrdiff_t max_length =
      count_epochs_within_record_limit(first, first + count_epochs_within(max_batch_bytes));
  const std::ptrdiff_t due_length = std::min(last_due - first + 1, max_length);
  const std::ptrdiff_t preferred_length =
      std::max(std::min({due_length,
                         count_epochs_within(std::min(kPreferredBatchBytes, max_batch_bytes / 4)),
                         mutation_end - first}),
               find_well_folding_length(first, first + due_length));

  // From the newest epoch backwards: the nearest clean cut at or below the preferred length wins,
  // then the nearest above it.
  std::ptrdiff_t selected_length = preferred_length;
  Sequence first_cancelled_sequence = UINT64_MAX;
  for (std::ptrdiff_t length = epochs.end() - first; length > 0; --length) {
    const SealedEpoch& epoch = first[length - 1];
    if (first_cancelled_sequence > epoch.last_sequence && length <= max_length) {
      selected_length = length;
      if (length <= preferred_length) {
        break;
      }
    }
    if (epoch.first_cancelled_sequence >= first->first_sequence) {
      first_cancelled_sequence = std::min(first_cancelled_sequence, epoch.first_cancelled_sequence);
    }
  }
  return static_cast<size_t>(selected_length);
}

}  // namespace epochfs::client
