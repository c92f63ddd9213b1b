#pragma once

#include <cstddef>
#include <cstdint>

#include "client/epoch/backlog.h"

namespace epochfs::client {

// Returns how many epochs from `first` on form the next batch: at least one, and preferably those
// up to `last_due`. It avoids ending a batch within the life of a short-lived object, and
// exceeds 2 MiB, a quarter of `max_batch_bytes` or `preferred_mutation_count` only to cancel such
// objects.
[[nodiscard]] size_t select_batch_length(const Backlog::Epochs& epochs,
                                         const Backlog::Epochs::const_iterator& first,
                                         const Backlog::Epochs::const_iterator& last_due,
                                         uint64_t max_batch_bytes,
                                         uint64_t preferred_mutation_count);

}  // namespace epochfs::client
