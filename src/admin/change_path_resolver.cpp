#include "admin/change_path_resolver.h"

#include <spdlog/spdlog.h>

#include "model/key.h"
#include "model/name.h"

namespace epochfs::admin {

ChangePathResolver::ChangePathResolver(CommittedStateReader& reader,
                                       const proto::ChangeSet& changes)
    : reader_(reader) {
  for (const proto::ObjectChange& change : changes.objects()) {
    for (const proto::EntryChange& entry : change.entries()) {
      add_link(entry.child_id(), change.inode_id(), entry.name());
      removed_links_.try_emplace(entry.expected_child_id(), Link{change.inode_id(), entry.name()});
      changed_entries_.emplace(change.inode_id(), entry.name());
    }
  }
}

std::filesystem::path ChangePathResolver::resolve_path(InodeId inode_id) {
  std::filesystem::path path;
  const auto prepend_name = [&](const std::filesystem::path& name) {
    path = path.empty() ? name : name / path;
  };
  // Links of different times can form a cycle.
  for (std::set<InodeId> visited_ids; inode_id != kRootInodeId;) {
    if (!links_.contains(inode_id)) {
      if (const Result<void> result = load_committed_links(inode_id); !result) {
        spdlog::warn("inode_id={} has no known path: {}", inode_id, result.error().message);
      }
      // An object that has no other name keeps its former one.
      if (const auto removed = removed_links_.find(inode_id); removed != removed_links_.end()) {
        add_link(inode_id, removed->second.parent_id, removed->second.name);
      }
      add_link(inode_id, kRootInodeId, fmt::format("inode-{}", inode_id));
    }
    if (!visited_ids.insert(inode_id).second) {
      prepend_name(fmt::format("inode-{}", inode_id));
      break;
    }
    const Link& link = links_.at(inode_id);
    prepend_name(link.name);
    inode_id = link.parent_id;
  }
  return path.empty() ? "." : path;
}

// No server has validated the epochs, so a name could lead out of the export directory.
void ChangePathResolver::add_link(InodeId child_id, InodeId parent_id, std::string_view name) {
  if (validate_name(name)) {
    links_.try_emplace(child_id, Link{parent_id, std::string(name)});
  }
}

Result<void> ChangePathResolver::load_committed_links(InodeId inode_id) {
  std::vector<InodeId> parent_ids;
  RETURN_IF_ERROR(reader_.run_read([&](client::Operation& operation) -> Result<void> {
    ASSIGN_OR_RETURN(const proto::Access* access, operation.get_access(inode_id));
    parent_ids.assign(access->parent_ids().begin(), access->parent_ids().end());
    return {};
  }));
  for (const InodeId parent_id : parent_ids) {
    if (!links_.contains(inode_id)) {
      RETURN_IF_ERROR(load_directory(parent_id));
    }
  }
  return {};
}

Result<void> ChangePathResolver::load_directory(InodeId parent_id) {
  if (!listed_directory_ids_.insert(parent_id).second) {
    return {};
  }
  for (uint64_t position = kFirstEntryPosition, previous = 0; position != previous;) {
    previous = position;
    RETURN_IF_ERROR(reader_.run_read([&](client::Operation& operation) {
      return operation.list_entries(parent_id, position, [&](const client::EntryView& entry) {
        if (!changed_entries_.contains({parent_id, std::string(entry.name)})) {
          add_link(entry.child_id, parent_id, entry.name);
        }
        position = entry.position + 1;
        return true;
      });
    }));
  }
  return {};
}

}  // namespace epochfs::admin
