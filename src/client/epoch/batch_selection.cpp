#include "client/epoch/batch_selection.h"

#include <algorithm>
#include <iterator>

namespace epochfs {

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
  const std::ptrdiff_t preferred_length = std::min(
      {last_due - first + 1, count_epochs_within(max_batch_bytes / 4), mutation_end - first});
  const std::ptrdiff_t max_length = count_epochs_within(max_batch_bytes);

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

}  // namespace epochfs
