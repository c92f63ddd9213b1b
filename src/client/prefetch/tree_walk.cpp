#include "client/prefetch/tree_walk.h"

#include <algorithm>
#include <vector>

namespace epochfs::client {
namespace {

using Entry = EntryTable::Entry;

// Each function returns false if `visitor` did.
bool visit_cyclically(const EntryTable& entries, uint64_t first_position,
                      EntryTable::Visitor visitor) {
  if (!entries.visit_entries(first_position, visitor)) {
    return false;
  }
  bool is_continued = true;
  entries.visit_entries(0, [&](const Entry& entry) {
    return entry.position < first_position && (is_continued = visitor(entry));
  });
  return is_continued;
}

bool visit_in_order(const EntryTable& entries, const Entry& first, VisitOrder order,
                    EntryTable::Visitor visitor) {
  if (order == VisitOrder::kPosition) {
    return entries.visit_entries(first.position, visitor);
  }
  const auto is_later = [is_by_name = order == VisitOrder::kName](const Entry& left,
                                                                  const Entry& right) {
    return is_by_name ? left.name > right.name : left.target.child_id > right.target.child_id;
  };
  // The visitor usually stops long before the end, so a heap is cheaper than sorting.
  std::vector<Entry> heap;
  entries.visit_entries(0, [&](const Entry& entry) {
    if (!is_later(first, entry)) {
      heap.push_back(entry);
    }
    return true;
  });
  std::ranges::make_heap(heap, is_later);
  for (; !heap.empty(); heap.pop_back()) {
    std::ranges::pop_heap(heap, is_later);
    if (!visitor(heap.back())) {
      return false;
    }
  }
  return true;
}

class OutwardWalk {
 public:
  using Visitor = absl::FunctionRef<WalkAction(const Entry&)>;

  OutwardWalk(const ObjectCache& cache, const WalkOptions& options, Visitor visitor)
      : cache_(cache), options_(options), visitor_(visitor) {}

  void run_walk() {
    const Inode* top = cache_.find_inode(options_.directory_id);
    while (top != nullptr && visit_top_entries(*top) && visit_descendants() &&
           top->inode_id != options_.scope_id) {
      finished_id_ = top->inode_id;
      top = cache_.find_inode(top->get_parent_id());
    }
  }

 private:
  bool visit_top_entries(const Inode& top) {
    const auto visit = [this](const Entry& entry) { return visit_entry(entry); };
    if (finished_id_ == 0 && options_.cursor != nullptr) {
      return visit_in_order(top.entries, options_.cursor->get_entry(), options_.cursor->get_order(),
                            visit);
    }
    const std::optional<Entry> finished =
        finished_id_ == 0 ? std::nullopt : top.entries.find_child(finished_id_);
    const WalkCursor* cursor = finished && options_.ancestor_cursors != nullptr
                                   ? options_.ancestor_cursors->find_value(top.inode_id)
                                   : nullptr;
    if (cursor == nullptr) {
      return visit_cyclically(top.entries, finished ? finished->position : 0, visit);
    }
    // Distant siblings would otherwise use up the window before the contents of the next one.
    const auto visit_subtree = [this](const Entry& entry) {
      return visit_entry(entry) && visit_descendants();
    };
    return cursor->get_order() == VisitOrder::kPosition
               ? visit_cyclically(top.entries, finished->position, visit_subtree)
               : visit_in_order(top.entries, *finished, cursor->get_order(), visit_subtree);
  }

  bool visit_descendants() {
    std::ranges::reverse(directories_);
    while (!directories_.empty()) {
      const InodeId directory_id = directories_.back();
      directories_.pop_back();
      const auto earlier_count = std::ssize(directories_);
      bool is_continued = true;
      // Unlike find_inode, this leaves the directory packed.
      cache_.visit_inodes(make_object_range(directory_id), [&](const Inode& directory) {
        is_continued = directory.entries.visit_entries(
            0, [this](const Entry& entry) { return visit_entry(entry); });
      });
      if (!is_continued) {
        return false;
      }
      std::reverse(directories_.begin() + earlier_count, directories_.end());
    }
    return true;
  }

  bool visit_entry(const Entry& entry) {
    const EntryTarget& target = entry.target;
    const WalkAction action = target.child_id == finished_id_ ? WalkAction::kSkip : visitor_(entry);
    if (action == WalkAction::kDescend && target.child_type == proto::FILE_TYPE_DIRECTORY) {
      directories_.push_back(target.child_id);
    }
    return action != WalkAction::kStop && ++visit_count_ < options_.max_visit_count;
  }

  const ObjectCache& cache_;
  const WalkOptions& options_;
  Visitor visitor_;
  std::vector<InodeId> directories_;  // With unvisited entries. The last is next.
  InodeId finished_id_ = 0;           // The child of the current top that the walk came from.
  uint64_t visit_count_ = 0;
};

}  // namespace

void visit_ancestors(const ObjectCache& cache, InodeId directory_id,
                     absl::FunctionRef<bool(const Inode&)> visitor) {
  for (Inode* directory = cache.find_inode(directory_id);
       directory != nullptr && visitor(*directory);
       directory = cache.find_inode(directory->get_parent_id())) {
  }
}

void walk_outward(const ObjectCache& cache, const WalkOptions& options,
                  absl::FunctionRef<WalkAction(const EntryTable::Entry&)> visitor) {
  OutwardWalk(cache, options, visitor).run_walk();
}

}  // namespace epochfs::client
