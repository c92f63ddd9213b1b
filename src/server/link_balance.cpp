#include "server/link_balance.h"

#include <boost/sort/pdqsort/pdqsort.hpp>
#include <tuple>

namespace epochfs::server {

void LinkBalance::add_imbalances(const proto::ValidateReply& reply) {
  for (const proto::LinkImbalance& imbalance : reply.imbalances()) {
    for (const InodeId child_id : imbalance.child_ids()) {
      add_change(imbalance.parent_id(), child_id, imbalance.child_type(), imbalance.count());
    }
  }
}

Result<void> LinkBalance::check_all_links() {
  sum_changes();
  return changes_.empty() ? Result<void>() : make_imbalance_error(changes_.front());
}

Result<void> LinkBalance::check_local_links(proto::ValidateReply& reply) {
  sum_changes();
  proto::LinkImbalance* imbalance = nullptr;
  for (const Change& change : changes_) {
    if (get_shard_id(change.parent_id) == get_shard_id(change.child_id)) {
      return make_imbalance_error(change);
    }
    if (imbalance == nullptr || imbalance->parent_id() != change.parent_id ||
        imbalance->child_type() != change.child_type || imbalance->count() != change.count) {
      imbalance = reply.add_imbalances();
      imbalance->set_parent_id(change.parent_id);
      imbalance->set_child_type(change.child_type);
      imbalance->set_count(change.count);
    }
    imbalance->add_child_ids(change.child_id);
  }
  return {};
}

// The changes mostly come in ascending runs. A hash table is slower for large batches: see
// journal/commit-performance.md.
void LinkBalance::sum_changes() {
  const auto is_less = [](const Change& left, const Change& right) {
    return left.child_id != right.child_id ? left.child_id < right.child_id
                                           : std::tie(left.parent_id, left.child_type) <
                                                 std::tie(right.parent_id, right.child_type);
  };
  boost::sort::pdqsort(changes_.begin(), changes_.end(), is_less);
  auto end = changes_.begin();
  for (auto next = changes_.begin(); next != changes_.end();) {
    Change sum = *next;
    for (++next; next != changes_.end() && !is_less(sum, *next); ++next) {
      sum.count += next->count;
    }
    if (sum.count != 0) {
      *end++ = sum;
    }
  }
  changes_.erase(end, changes_.end());
}

tl::unexpected<Error> LinkBalance::make_imbalance_error(const Change& change) {
  return make_error(std::errc::invalid_argument,
                    "entries of parent_id={} and parent pointers of child_id={} differ by count={}",
                    change.parent_id, change.child_id, change.count);
}

}  // namespace epochfs::server
