#pragma once

#include <cstddef>
#include <cstdint>

#include "client/epoch/backlog.h"

namespace epochfs {

// A batch is folded from about this much of the backlog, and from more only to include the
// destruction of a short-lived object.
inline constexpr uint64_t kPreferredBatchBytes = 8 * kMiB;
inline constexpr uint64_t kMaxBatchBytes = 32 * kMiB;

// Returns how many epochs from `first` on form the next batch: at least one, and preferably those
// up to `last_due`. It avoids ending a batch within the life of a short-lived object.
[[nodiscard]] size_t select_batch_length(const Backlog::Epochs& epochs,
                                         const Backlog::Epochs::const_iterator& first,
                                         const Backlog::Epochs::const_iterator& last_due);

}  // namespace epochfs
