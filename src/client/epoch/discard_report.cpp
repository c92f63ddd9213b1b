#include "client/epoch/discard_report.h"

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <fmt/format.h>

#include <deque>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "model/fold.h"

namespace epochfs::client {
namespace {

constexpr size_t kMaxPathCount = 10000;

// Finds paths from the cached entries.
class PathResolver {
 public:
  // Keeps only the names of the objects in `lost` and of their ancestors, which bounds its memory.
  PathResolver(const ObjectCache& cache, const proto::ChangeSet& lost) {
    absl::flat_hash_set<InodeId> named_ids;
    for (const proto::ObjectChange& change : lost.objects()) {
      for (InodeId inode_id = change.inode_id();
           inode_id != 0 && named_ids.insert(inode_id).second;) {
        const Inode* inode = cache.find_inode(inode_id);
        inode_id = inode == nullptr ? 0 : inode->get_parent_id();
      }
    }
    // A directory whose access record is not cached reveals its parent only through an entry.
    for (size_t previous_count = 0; previous_count != named_ids.size();) {
      previous_count = named_ids.size();
      cache.visit_inodes(kAllKeys, [&](const Inode& directory) {
        directory.entries.visit_entries(0, [&](const EntryTable::Entry& entry) {
          if (named_ids.contains(entry.target.child_id)) {
            links_.try_emplace(entry.target.child_id, directory.inode_id, entry.name);
            named_ids.insert(directory.inode_id);
          }
          return true;
        });
      });
    }
  }

  // Names an object that lost its entry.
  void add_former_link(InodeId child_id, InodeId parent_id, std::string_view name) {
    links_.try_emplace(child_id, parent_id, name);
  }

  [[nodiscard]] std::string resolve_path(InodeId inode_id, std::string_view suffix = {}) const {
    std::vector<std::string_view> names;  // Innermost first.
    if (!suffix.empty()) {
      names.push_back(suffix);
    }
    // Former links can form a cycle with current ones.
    absl::flat_hash_set<InodeId> visited_ids;
    std::string unresolved_name;
    while (inode_id != kRootInodeId) {
      const auto link = links_.find(inode_id);
      if (link == links_.end() || !visited_ids.insert(inode_id).second) {
        unresolved_name = fmt::format("<inode {}>", inode_id);
        names.emplace_back(unresolved_name);
        break;
      }
      names.push_back(link->second.second);
      inode_id = link->second.first;
    }
    return names.empty() ? "." : fmt::to_string(fmt::join(names.rbegin(), names.rend(), "/"));
  }

 private:
  absl::flat_hash_map<InodeId, std::pair<InodeId, std::string>> links_;
};

}  // namespace

proto::ChangeSet fold_epochs(const Backlog::Epochs::const_iterator& first,
                             const Backlog::Epochs::const_iterator& end) {
  std::deque<std::string> change_sets;
  ChangeSetFolder folder;
  for (auto epoch = first; epoch != end; ++epoch) {
    folder.append_change_set(change_sets.emplace_back(epoch->change_set->get_metadata()));
  }
  return std::move(folder).take_result();
}

DiscardedEpochs describe_discarded_epochs(const proto::ChangeSet& lost, const ObjectCache& cache) {
  DiscardedEpochs report;
  report.first_sequence = lost.first_sequence();
  report.last_sequence = lost.last_sequence();

  PathResolver resolver(cache, lost);
  for (const proto::ObjectChange& change : lost.objects()) {
    for (const proto::EntryChange& entry : change.entries()) {
      resolver.add_former_link(entry.expected_child_id(), change.inode_id(), entry.name());
    }
  }
  absl::btree_set<std::string> paths;
  for (const proto::ObjectChange& change : lost.objects()) {
    if (change.entries().empty() || change.has_access()) {
      paths.insert(resolver.resolve_path(change.inode_id()));
    }
    for (const proto::EntryChange& entry : change.entries()) {
      paths.insert(resolver.resolve_path(change.inode_id(), entry.name()));
    }
  }
  for (const std::string& path : paths) {
    if (report.paths.size() < kMaxPathCount) {
      report.paths.push_back(path);
    } else {
      ++report.omitted_path_count;
    }
  }
  return report;
}

}  // namespace epochfs::client
