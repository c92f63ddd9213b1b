#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "client/epoch/backlog.h"

namespace epochfs::client {

// Folds a run of epochs into a batch. It keeps no reference to the backlog, so any thread may use
// it.
class BatchFolder {
 public:
  BatchFolder(const Backlog::Epochs::const_iterator& first,
              const Backlog::Epochs::const_iterator& end);

  // Returns a serialized ChangeSet. Needs a few times the memory of the result or of `step_bytes`,
  // however much the run cancels. Returns nothing if a spilled epoch is unreadable.
  [[nodiscard]] std::optional<std::string> fold_batch(uint64_t step_bytes) const;

 private:
  std::vector<std::shared_ptr<const StoredChangeSet>> change_sets_;
  std::vector<InodeId> cancelled_ids_;  // Created and destroyed within the run. Ascending.
};

}  // namespace epochfs::client
