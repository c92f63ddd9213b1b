#pragma once

#include <algorithm>
#include <cstddef>
#include <optional>
#include <vector>

#include "model/cluster_map.h"

namespace epochfs::raft {

[[nodiscard]] inline size_t get_majority_count(const proto::ShardMembership& membership) {
  return (static_cast<size_t>(membership.voter_ids_size()) / 2) + 1;
}

// Whether `predicate(ServerId)` holds for a majority of the voters.
[[nodiscard]] bool has_voter_majority(const proto::ShardMembership& membership, auto predicate) {
  return static_cast<size_t>(std::ranges::count_if(membership.voter_ids(), predicate)) >=
         get_majority_count(membership);
}

// Whether it has voters and targets, and lists none twice.
[[nodiscard]] bool is_well_formed(const proto::ShardMembership& membership);
// The targets, and then the other voters.
[[nodiscard]] std::vector<ServerId> list_member_ids(const proto::ShardMembership& membership);
// The committed membership that `placement` names, or else the founding one.
[[nodiscard]] proto::ShardMembership get_known_membership(const proto::ShardPlacement& placement);
// Whether the group has adopted `placement`, and its voters are exactly the targets.
[[nodiscard]] bool has_reached_placement(const proto::ShardMembership& membership,
                                         const proto::ShardPlacement& placement);

// Makes `target_ids` the targets as of `map_version`. The other hosts become leaving.
void set_target_servers(proto::ShardPlacement& placement, const std::vector<ServerId>& target_ids,
                        uint64_t map_version);
// Records the committed `membership` if it completes `placement`, which releases the leaving
// servers. Returns whether that changed anything.
bool record_membership(proto::ShardPlacement& placement, const proto::ShardMembership& membership);

// Returns the successor of the committed `membership` on the way to `placement`, if one is possible
// now. It adopts new targets, adds one healthy learner, or removes one voter other than the leader.
// The voters never become fewer than the targets, and always have a healthy majority.
[[nodiscard]] std::optional<proto::ShardMembership> plan_next_membership(
    const proto::ShardMembership& membership, const proto::ShardPlacement& placement,
    ServerId leader_id, const std::vector<ServerId>& healthy_ids);

}  // namespace epochfs::raft
