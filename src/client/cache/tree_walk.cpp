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
      const auto& entries = directory.entries;
      auto entry = entries.begin();
      if (&directory == top && finished_id != 0) {
        entry = std::find_if(entry, entries.end(), [&](const auto& element) {
          return element.second.child_id == finished_id;
        });
      }
      for (size_t count = 0; count < entries.size(); ++count, ++entry) {
        if (entry == entries.end()) {
          entry = entries.begin();
        }
        const EntryTarget& target = entry->second;
        const WalkAction action =
            target.child_id == finished_id ? WalkAction::kSkip : visitor(target);
        if (action == WalkAction::kStop || ++visit_count > kMaxVisitCount) {
          return;
        }
        if (action == WalkAction::kDescend && target.child_type == proto::FILE_TYPE_DIRECTORY) {
          if (const Inode* child = cache.find_inode(target.child_id)) {
            stack.push_back(child);
          }
        }
      }
      std::reverse(stack.begin() + stack_size, stack.end());
    }
    finished_id = top->inode_id;
  }
}

}  // namespace epochfs
