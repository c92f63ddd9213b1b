#include "model/block_set.h"

#include <algorithm>
#include <functional>

namespace epochfs {
namespace {

// Whether the indexes just before `boundary` are members.
bool follows_members(const BlockSet& set, BlockSet::const_iterator boundary) {
  return (boundary - set.begin()) % 2 == 1;
}

void assign_membership(BlockSet& set, const BlockRun& run, bool is_member) {
  if (run.begin >= run.end) {
    return;
  }
  const auto first = std::lower_bound(set.cbegin(), set.cend(), run.begin);
  const auto last = std::upper_bound(first, set.cend(), run.end);
  const bool needs_begin = follows_members(set, first) != is_member;
  const bool needs_end = follows_members(set, last) != is_member;
  const auto index = first - set.cbegin();
  set.erase(first, last);
  const auto insert_boundary = [&](uint64_t boundary) {
    set.Add(boundary);
    std::rotate(set.begin() + index, set.end() - 1, set.end());
  };
  if (needs_end) {
    insert_boundary(run.end);
  }
  if (needs_begin) {
    insert_boundary(run.begin);
  }
}

}  // namespace

bool is_valid_block_set(const BlockSet& set, uint64_t end_index) {
  return set.empty() ||
         (set.size() % 2 == 0 && *set.rbegin() <= end_index &&
          std::adjacent_find(set.begin(), set.end(), std::greater_equal()) == set.end());
}

uint64_t find_block(const BlockSet& set, uint64_t first_index, bool is_member) {
  const auto next = std::upper_bound(set.begin(), set.end(), first_index);
  if (follows_members(set, next) == is_member) {
    return first_index;
  }
  return next == set.end() ? UINT64_MAX : *next;
}

void insert_blocks(BlockSet& set, const BlockRun& run) { assign_membership(set, run, true); }

void erase_blocks(BlockSet& set, const BlockRun& run) { assign_membership(set, run, false); }

}  // namespace epochfs
