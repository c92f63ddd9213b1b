#pragma once

#include <filesystem>
#include <map>
#include <set>
#include <string>
#include <utility>

#include "admin/committed_state_reader.h"

namespace epochfs::admin {

// Finds the paths that objects had for the writer of a change set: from its entries where it names
// them, and from the committed tree otherwise.
class ChangePathResolver {
 public:
  ChangePathResolver(CommittedStateReader& reader, const proto::ChangeSet& changes);

  // The result is relative to the root, and has only valid names as components. An object that has
  // no known name appears as "inode-N".
  [[nodiscard]] std::filesystem::path resolve_path(InodeId inode_id);

 private:
  struct Link {
    InodeId parent_id = 0;
    std::string name;
  };

  void add_link(InodeId child_id, InodeId parent_id, std::string_view name);
  // Adds the links of the committed parents of `inode_id`, until one is its own.
  Result<void> load_committed_links(InodeId inode_id);
  Result<void> load_directory(InodeId parent_id);

  CommittedStateReader& reader_;
  std::map<InodeId, Link> links_;
  std::map<InodeId, Link> removed_links_;
  std::set<std::pair<InodeId, std::string>> changed_entries_;  // As parent and name.
  std::set<InodeId> listed_directory_ids_;
};

}  // namespace epochfs::admin
