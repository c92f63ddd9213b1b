#include "client/epoch/batch_selection.h"

#include <algorithm>
#include <limits>
#include <vector>

#include "model/limits.h"

namespace epochfs::client {
namespace {

// A batch is acceptable if later epochs cancel at most this fraction of it.
constexpr uint64_t kObsoleteBytesDivisor = 16;
// Bounds the memory of folding and parsing, and stays far below what a server refuses.
constexpr uint64_t kMaxBatchRecordCount = kMaxChangeSetRecordCount / 4;

// Returns for each epoch from `first` on the bytes that cancel only in a batch that includes it.
std::vector<uint64_t> list_cancellable_bytes(const Backlog& backlog,
                                             const Backlog::Epochs::const_iterator& first) {
  std::vector<uint64_t> sizes(backlog.get_epochs().end() - first);
  for (auto epoch = first; epoch != backlog.get_epochs().end(); ++epoch) {
    for (const Cancellation& cancellation : epoch->cancellations) {
      if (cancellation.required_sequence >= first->first_sequence) {
        sizes[backlog.find_epoch_after(cancellation.required_sequence - 1) - first] +=
            cancellation.size_bytes;
      }
    }
  }
  return sizes;
}

}  // namespace

// Takes the longest acceptable batch within the preferred limits, or else the shortest acceptable
// one, or else the one that sends the smallest share of its epochs in vain.
BatchSelection select_batch(const Backlog& backlog, const BatchLimits& limits) {
  const auto first = backlog.find_epoch_after(backlog.get_sent_sequence());
  const std::vector<uint64_t> cancellable_bytes = list_cancellable_bytes(backlog, first);
  BatchSelection selection;
  BatchSelection candidate;
  bool is_selection_acceptable = false;
  double min_obsolete_share = std::numeric_limits<double>::infinity();
  uint64_t obsolete_bytes = 0;  // Those whose cancellation `candidate` prevents.
  uint64_t unfolded_bytes = 0;
  uint64_t record_count = 0;
  for (auto epoch = first; epoch != backlog.get_epochs().end(); ++epoch) {
    unfolded_bytes += epoch->size_bytes;
    record_count += epoch->record_count;
    candidate.folded_bytes += epoch->size_bytes;
    obsolete_bytes += cancellable_bytes[candidate.epoch_count++];
    for (const Cancellation& cancellation : epoch->cancellations) {
      if (cancellation.required_sequence >= first->first_sequence) {
        candidate.folded_bytes -= std::min(candidate.folded_bytes, cancellation.size_bytes);
        obsolete_bytes -= cancellation.size_bytes;
      }
    }
    const bool is_preferred = candidate.folded_bytes <= limits.preferred_bytes &&
                              epoch->last_sequence <= limits.preferred_last_sequence;
    if (epoch != first &&
        (record_count > kMaxBatchRecordCount || epoch->last_sequence > limits.max_last_sequence ||
         (is_selection_acceptable && !is_preferred))) {
      break;
    }
    if (epoch != first && candidate.folded_bytes > limits.max_bytes) {
      continue;
    }
    const double share = static_cast<double>(obsolete_bytes) / static_cast<double>(unfolded_bytes);
    if (obsolete_bytes <= candidate.folded_bytes / kObsoleteBytesDivisor) {
      selection = candidate;
      is_selection_acceptable = true;
    } else if (!is_selection_acceptable && share < min_obsolete_share) {
      selection = candidate;
      min_obsolete_share = share;
    }
  }
  return selection;
}

}  // namespace epochfs::client
