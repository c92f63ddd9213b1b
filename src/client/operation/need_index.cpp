#include "client/operation/need_index.h"

namespace epochfs::client {

void NeedIndex::add_needs(uint64_t operation_id, const LeaseNeedList& needs) {
  for (const LeaseNeed& need : needs) {
    (need.is_held ? held_needs_ : missing_needs_).emplace(need.range.begin, operation_id);
  }
}

void NeedIndex::remove_needs(uint64_t operation_id, const LeaseNeedList& needs) {
  for (const LeaseNeed& need : needs) {
    (need.is_held ? held_needs_ : missing_needs_).erase({need.range.begin, operation_id});
  }
}

bool NeedIndex::is_object_needed(InodeId inode_id) const {
  const auto accept_need = [](uint64_t) { return true; };
  return find_held_need(make_object_range(inode_id), accept_need) ||
         find_missing_need(make_object_range(inode_id), accept_need);
}

bool NeedIndex::find_need(const Needs& needs, const KeyRange& range, Predicate predicate) {
  for (auto need = needs.lower_bound({range.begin, 0});
       need != needs.end() && need->first < range.end; ++need) {
    if (predicate(need->second)) {
      return true;
    }
  }
  return false;
}

}  // namespace epochfs::client
