#pragma once

#include <optional>
#include <string_view>

#include "admin/blocking_client.h"
#include "import/source_object.h"

namespace epochfs::tree_import {

// A copy of what an InodeView shows.
struct TargetObject {
  InodeId inode_id = 0;
  proto::Access access;  // Without parents.
  uint64_t link_count = 0;
  uint64_t size_bytes = 0;
  int64_t modification_time_ns = 0;
  uint64_t entry_count = 0;
  int64_t change_time_ns = 0;
};

// Whether `target` is a finished copy of `source`, which is not a directory. The modification time
// of a copy is set last, and the mutations of a session commit in order.
[[nodiscard]] bool is_finished_copy(const TargetObject& target, const SourceObject& source);

// The changes that an import makes. After each single mutation, an object grants no access that its
// source does not grant.
class TargetWriter {
 public:
  explicit TargetWriter(admin::BlockingClient& client) : client_(client) {}

  // Fastest for names in the order of their positions.
  Result<std::optional<TargetObject>> find_entry(InodeId parent_id, std::string_view name);
  Result<TargetObject> get_object(InodeId inode_id);
  // Fails with ENOTEMPTY for a directory that has entries.
  Result<void> remove_entry(InodeId parent_id, std::string_view name, const TargetObject& object);
  // These two fail with ESTALE if `name` leads to another file than `expected_id`.
  Result<void> unlink_file(InodeId parent_id, std::string_view name, InodeId expected_id);
  // Replaces any file with `new_name`.
  Result<void> rename_entry(InodeId parent_id, std::string_view name, InodeId expected_id,
                            std::string_view new_name);
  Result<void> flush_mutations() { return client_.flush_mutations(); }
  Result<void> link_object(InodeId inode_id, InodeId parent_id, std::string_view name);

  // A regular file gets its set-id bits and capabilities only in finish_object, once it is whole.
  // Until then only root can change it.
  Result<InodeId> create_object(InodeId parent_id, std::string_view name,
                                const proto::Access& access, bool is_parent_set_group_id);
  Result<void> write_data(InodeId inode_id, uint64_t offset, std::string_view data);
  // For an object from create_object that is not a directory. Fails with ESTALE if it is no longer
  // in `parent_id`: an unlinked file accepts writes while a program has it open.
  Result<void> finish_object(InodeId parent_id, InodeId inode_id, const SourceObject& source);

  // Changes the owner, mode and extended attributes from `current` to `access`.
  Result<void> replace_access(InodeId inode_id, const proto::Access& current,
                              const proto::Access& access);
  Result<void> set_times(InodeId inode_id, const timespec& access_time,
                         const timespec& modification_time);

 private:
  // Changes the owner, the group, the mode and the access ACL in one mutation.
  Result<void> replace_permissions(InodeId inode_id, const proto::Access& current,
                                   const proto::Access& access);
  Result<void> set_attributes(InodeId inode_id, const client::AttributeChanges& changes);

  admin::BlockingClient& client_;
};

}  // namespace epochfs::tree_import
