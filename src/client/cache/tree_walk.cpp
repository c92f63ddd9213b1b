#include "client/cache/tree_walk.h"

#include <algorithm>
#include <vector>

namespace epochfs {
namespace {

// Bounds the time for which one walk holds the client.
constexpr uint64_t kMaxVisitCount = 200'000;

}  // namespace

void walk_outward(const ObjectCache& cache, InodeId directory_id, InodeId scope_id,
                  const std::function<WalkAction(const EntryTarget&)>& visitor) {
  uint64_t visit_count = 0;
  InodeId finished_id = 0;
  for (const Inode* top = cache.find_inode(directory_id); top != nullptr;
       top = finished_id == scope_id ? nullptr : cache.find_inode(top->get_parent_id())) {
    std::vector<const Inode*> stack = {top};
    while (!stack.empty()) {
      const Inode& directory = *stack.back();
      stack.pop_back();
      const auto stack_size = static_cast<std::ptrdiff_t>(stack.size());
      const EntryTable::Entry* finished = &directory == top && finished_id != 0
                                              ? directory.entries.find_child(finished_id)
                                              : nullptr;
      const uint64_t first_position = finished == nullptr ? 0 : finished->position;
      bool is_stopped = false;
      const auto visit_entry = [&](const EntryTable::Entry& entry) {
        const EntryTarget& target = entry.target;
        const WalkAction action =
            target.child_id == finished_id ? WalkAction::kSkip : visitor(target);
        if (action == WalkAction::kDescend && target.child_type == proto::FILE_TYPE_DIRECTORY) {
          if (const Inode* child = cache.find_inode(target.child_id)) {
            stack.push_back(child);
          }
        }
        is_stopped = action == WalkAction::kStop || ++visit_count > kMaxVisitCount;
        return !is_stopped;
      };
      if (directory.entries.visit_entries(first_position, visit_entry)) {
        directory.entries.visit_entries(0, [&](const EntryTable::Entry& entry) {
          return entry.position < first_position && visit_entry(entry);
        });
      }
      if (is_stopped) {
        return;
      }
      std::reverse(stack.begin() + stack_size, stack.end());
    }
    finished_id = top->inode_id;
  }
}

}  // namespace epochfs
