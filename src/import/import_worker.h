#pragma once

#include <deque>
#include <optional>

#include "import/entry_importer.h"

namespace epochfs::tree_import {

// Walks parts of the source depth first, for one session. Errors are as in EntryImporter.
class ImportWorker {
 public:
  // `destination_id` is the root of the copy, which is not copied into itself.
  ImportWorker(EntryImporter& importer, ImportState& state, InodeId destination_id)
      : importer_(importer), state_(state), destination_id_(destination_id) {}

  // Imports everything below `directory`, except what it passes to idle workers.
  Result<void> import_subtree(EntryGroup directory);
  // Imports entries that were taken from the queue.
  Result<void> import_share(const EntryGroup& share);

 private:
  struct PostponedGroup {
    EntryGroup group;
    uint64_t initial_visited_count = 0;
    uint64_t new_entry_count = 0;  // An estimate of the entries that the target lacks.
    size_t started_count = 0;      // Of the entries that this worker has taken from the group.
  };

  // Imports the small files, and postpones the subdirectories and large files.
  Result<void> import_listing(EntryGroup directory);
  // Returns the entry as a group if it is a directory.
  Result<std::optional<EntryGroup>> import_postponed_entry(const EntryGroup& group,
                                                           const SourceEntry& entry);
  // Reports a failure, and then returns nothing.
  std::optional<SourceObject> open_entry(const EntryGroup& group, const SourceEntry& entry);
  void share_postponed_entries();

  EntryImporter& importer_;
  ImportState& state_;
  const InodeId destination_id_;
  uint64_t visited_count_ = 0;                   // Of the entries that this worker has listed.
  std::deque<PostponedGroup> postponed_groups_;  // From the shallowest. None is empty.
};

}  // namespace epochfs::tree_import
