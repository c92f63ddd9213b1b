#pragma once

#include <memory>
#include <optional>
#include <string>

#include "import/import_state.h"
#include "import/target_writer.h"

namespace epochfs::tree_import {

// Imports single directory entries through one session. An entry that cannot be imported is
// reported to the ImportState. A returned error concerns the target, and ends the import.
class EntryImporter {
 public:
  // The references must outlive this object.
  EntryImporter(admin::BlockingClient& client, ImportState& state, size_t worker_index);

  // Gives directory `name`, or `parent_id` itself if `name` is empty, the owner and permissions of
  // `source`, and creates it if necessary. Returns it as a group without entries.
  Result<EntryGroup> import_directory(TargetDirectory& parent, const std::string& name,
                                      SourceObject source);
  // `source` is not a directory. A further name of a file waits for create_links.
  Result<void> import_file(const std::shared_ptr<TargetDirectory>& parent, const std::string& name,
                           const SourceObject& source);
  // Must run after all sessions have flushed, so that its lease requests wait for no upload.
  Result<void> create_links();

  // Counts down TargetDirectory::unfinished_count.
  Result<void> finish_entry(TargetDirectory& directory);

 private:
  Result<std::optional<TargetObject>> find_existing(const TargetDirectory& parent,
                                                    const std::string& name);
  // Precedes each new entry, and removes `existing`. Returns whether the name is free: a directory
  // with entries stays, and is reported.
  Result<bool> prepare_name(TargetDirectory& parent, const std::string& name,
                            const std::optional<TargetObject>& existing);
  // Returns 0 if the file was reported.
  Result<InodeId> copy_file(TargetDirectory& parent, const std::string& name,
                            const SourceObject& source);
  // Returns the error of the source, if any.
  Result<std::optional<Error>> copy_data(InodeId inode_id, const SourceObject& source);
  Result<void> create_link(const ImportState::PendingLink& link);

  TargetWriter writer_;
  ImportState& state_;
  const size_t worker_index_;
  std::string buffer_;
};

[[nodiscard]] std::string get_source_path(const TargetDirectory& parent, const std::string& name);

}  // namespace epochfs::tree_import
