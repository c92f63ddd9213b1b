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
  // Must run after create_links has returned in all sessions.
  Result<void> apply_deferred_accesses();

  // Whether `source` is that directory of the target, seen through a mount. True if unsure.
  [[nodiscard]] bool is_mount_of(const SourceObject& source, InodeId directory_id);
  // Counts down TargetDirectory::unfinished_count.
  Result<void> finish_entry(TargetDirectory& directory);

 private:
  // Returns the id of the file that it has created with `name`, or 0.
  using CreateFunction = std::function<Result<InodeId>(const std::string& name)>;

  // Calls write_entry. Reports an error that concerns only this entry, and then returns 0.
  Result<InodeId> replace_entry(TargetDirectory& parent, const std::string& name,
                                const std::optional<TargetObject>& existing,
                                const CreateFunction& create_entry);
  // An existing file keeps `name` until the new one takes it.
  Result<InodeId> write_entry(TargetDirectory& parent, const std::string& name,
                              const std::optional<TargetObject>& existing,
                              const CreateFunction& create_entry);
  Result<std::optional<TargetObject>> find_existing(const TargetDirectory& parent,
                                                    const std::string& name);
  // Precedes each new entry, and removes `existing`. Returns whether the name is free: a directory
  // with entries stays, and is reported.
  Result<bool> prepare_name(TargetDirectory& parent, const std::string& name,
                            const std::optional<TargetObject>& existing);
  Result<void> update_directory_access(TargetDirectory& target, const TargetObject& existing);
  // This function and the next return 0 if the file was reported.
  Result<InodeId> replace_file(TargetDirectory& parent, const std::string& name,
                               const std::optional<TargetObject>& existing,
                               const SourceObject& source);
  // `copy_name` is free, and stays so if the file is reported.
  Result<InodeId> copy_file(const TargetDirectory& parent, const std::string& name,
                            const std::string& copy_name, const SourceObject& source);
  // Returns the error of the source, if any.
  Result<std::optional<Error>> copy_data(InodeId inode_id, const SourceObject& source,
                                         const SourceAncestor& directory, const std::string& name);
  Result<void> replace_unconfirmed_copy(ImportState::PendingLink& link);
  Result<void> create_link(const ImportState::PendingLink& link);

  TargetWriter writer_;
  ImportState& state_;
  const size_t worker_index_;
  std::string buffer_;
};

[[nodiscard]] ImportState::LinkKey get_link_key(const SourceObject& source);
// Fails if `name` no longer leads to the object `key`, or if `directory` or an ancestor has moved
// or changed its permissions since it was opened.
[[nodiscard]] Result<void> check_source_path(const SourceAncestor& directory,
                                             const std::string& name, ImportState::LinkKey key);
[[nodiscard]] std::string get_source_path(const TargetDirectory& parent, const std::string& name);

}  // namespace epochfs::tree_import
