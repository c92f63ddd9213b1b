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

// Whether the server is a voter that is not recorded as absent.
[[nodiscard]] inline bool is_present(const proto::ShardMembership& membership, ServerId server_id) {
  return contains_server(membership.voter_ids(), server_id) &&
         !contains_server(membership.absent_ids(), server_id);
}

// Whether `predicate(ServerId)` holds for present voters that are a majority of all voters.
[[nodiscard]] bool has_present_majority(const proto::ShardMembership& membership, auto predicate) {
  const auto count = std::ranges::count_if(membership.voter_ids(), [&](ServerId voter_id) {
    return !contains_server(membership.absent_ids(), voter_id) && predicate(voter_id);
  });
  return static_cast<size_t>(count) >= get_majority_count(membership);
}

// Whether it has targets and a present majority of voters, and lists none twice.
[[nodiscard]] bool is_well_formed(const proto::ShardMembership& membership);
// The targets, and then the other voters.
[[nodiscard]] std::vector<ServerId> list_member_ids(const proto::ShardMembership& membership);
// The committed membership that `placement` names, or else the initial one.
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

// Returns the successor of the committed `membership` in which the absent voters among
// `healthy_ids` are present. If there are none, it records the voters among `silent_ids` as absent,
// provided that a healthy majority remains.
[[nodiscard]] std::optional<proto::ShardMembership> plan_absent_voters(
    const proto::ShardMembership& membership, const std::vector<ServerId>& healthy_ids,
    const std::vector<ServerId>& silent_ids);

// Returns the successor of the committed `membership` on the way to `placement`, if one is possible
// now. It adopts new targets, adds one healthy learner, or removes one voter other than the leader.
// The voters never become fewer than the targets, and always have a healthy majority.
[[nodiscard]] std::optional<proto::ShardMembership> plan_next_membership(
    const proto::ShardMembership& membership, const proto::ShardPlacement& placement,
    ServerId leader_id, const std::vector<ServerId>& healthy_ids);

}  // namespace epochfs::raft
