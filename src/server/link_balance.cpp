#include "server/link_balance.h"

namespace epochfs {

void LinkBalance::add_change(InodeId parent_id, InodeId child_id, proto::FileType child_type,
                             int64_t count) {
  const auto link = counts_.try_emplace({parent_id, child_id, child_type}).first;
  link->second += count;
  if (link->second == 0) {
    counts_.erase(link);
  }
}

void LinkBalance::add_imbalances(const proto::ValidateReply& reply) {
  if (counts_.empty()) {
    counts_.reserve(static_cast<size_t>(reply.imbalances_size()));
  }
  for (const proto::LinkImbalance& imbalance : reply.imbalances()) {
    add_change(imbalance.parent_id(), imbalance.child_id(), imbalance.child_type(),
               imbalance.count());
  }
}

void LinkBalance::list_imbalances(proto::ValidateReply& reply) const {
  for (const auto& [link, count] : counts_) {
    proto::LinkImbalance& imbalance = *reply.add_imbalances();
    imbalance.set_parent_id(std::get<0>(link));
    imbalance.set_child_id(std::get<1>(link));
    imbalance.set_child_type(std::get<2>(link));
    imbalance.set_count(count);
  }
}

Result<void> LinkBalance::check_links(bool is_local_only) const {
  const Link* lowest = nullptr;
  for (const auto& [link, count] : counts_) {
    const bool is_local = get_shard_id(std::get<0>(link)) == get_shard_id(std::get<1>(link));
    if ((is_local || !is_local_only) && (lowest == nullptr || link < *lowest)) {
      lowest = &link;
    }
  }
  if (lowest == nullptr) {
    return {};
  }
  return make_error(std::errc::invalid_argument,
                    "entries of parent_id={} and parent pointers of child_id={} differ by count={}",
                    std::get<0>(*lowest), std::get<1>(*lowest), counts_.at(*lowest));
}

}  // namespace epochfs
