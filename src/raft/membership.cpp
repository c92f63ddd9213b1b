#include "raft/membership.h"

#include <set>

namespace epochfs::raft {
namespace {

bool is_nonempty_set(const auto& server_ids) {
  return !server_ids.empty() &&
         std::cmp_equal(std::set(server_ids.begin(), server_ids.end()).size(), server_ids.size());
}

void erase_servers_if(google::protobuf::RepeatedField<uint32_t>& server_ids, auto predicate) {
  server_ids.erase(std::remove_if(server_ids.begin(), server_ids.end(), predicate),
                   server_ids.end());
}

// An unhealthy voter goes first, because that restores the fault tolerance.
std::optional<ServerId> find_surplus_voter(const proto::ShardMembership& membership,
                                           ServerId leader_id,
                                           const std::vector<ServerId>& healthy_ids) {
  std::optional<ServerId> surplus_id;
  if (membership.voter_ids_size() <= membership.target_ids_size()) {
    return surplus_id;
  }
  for (const ServerId voter_id : membership.voter_ids()) {
    if (voter_id != leader_id && !contains_server(membership.target_ids(), voter_id) &&
        (!surplus_id || !contains_server(healthy_ids, voter_id))) {
      surplus_id = voter_id;
    }
  }
  return surplus_id;
}

}  // namespace

bool is_well_formed(const proto::ShardMembership& membership) {
  return is_nonempty_set(membership.voter_ids()) && is_nonempty_set(membership.target_ids()) &&
         has_present_majority(membership, [](ServerId) { return true; });
}

std::vector<ServerId> list_member_ids(const proto::ShardMembership& membership) {
  std::vector<ServerId> member_ids(membership.target_ids().begin(), membership.target_ids().end());
  for (const ServerId voter_id : membership.voter_ids()) {
    if (!contains_server(member_ids, voter_id)) {
      member_ids.push_back(voter_id);
    }
  }
  return member_ids;
}

proto::ShardMembership get_known_membership(const proto::ShardPlacement& placement) {
  if (placement.has_membership()) {
    return placement.membership();
  }
  proto::ShardMembership membership;
  *membership.mutable_voter_ids() = placement.server_ids();
  *membership.mutable_target_ids() = placement.server_ids();
  return membership;
}

bool has_reached_placement(const proto::ShardMembership& membership,
                           const proto::ShardPlacement& placement) {
  return membership.placement_version() == placement.version() &&
         std::ranges::is_permutation(membership.voter_ids(), placement.server_ids());
}

void set_target_servers(proto::ShardPlacement& placement, const std::vector<ServerId>& target_ids,
                        uint64_t map_version) {
  *placement.mutable_membership() = get_known_membership(placement);
  std::vector<ServerId> leaving_ids = list_host_ids(placement);
  std::erase_if(leaving_ids,
                [&](ServerId host_id) { return contains_server(target_ids, host_id); });
  placement.mutable_leaving_server_ids()->Assign(leaving_ids.begin(), leaving_ids.end());
  placement.mutable_server_ids()->Assign(target_ids.begin(), target_ids.end());
  placement.set_version(map_version);
}

bool record_membership(proto::ShardPlacement& placement, const proto::ShardMembership& membership) {
  // A change of the absent voters alone causes no new map.
  if (membership.version() <= placement.membership().version() || !is_well_formed(membership) ||
      has_reached_placement(get_known_membership(placement), placement) ||
      !has_reached_placement(membership, placement)) {
    return false;
  }
  *placement.mutable_membership() = membership;
  placement.clear_leaving_server_ids();
  return true;
}

std::optional<proto::ShardMembership> plan_absent_voters(const proto::ShardMembership& membership,
                                                         const std::vector<ServerId>& healthy_ids,
                                                         const std::vector<ServerId>& silent_ids) {
  const auto is_healthy = [&](ServerId id) { return contains_server(healthy_ids, id); };
  proto::ShardMembership next = membership;
  next.set_version(membership.version() + 1);
  erase_servers_if(*next.mutable_absent_ids(), is_healthy);
  if (next.absent_ids_size() == membership.absent_ids_size() &&
      has_present_majority(membership, is_healthy)) {
    for (const ServerId server_id : silent_ids) {
      if (is_present(membership, server_id) && !is_healthy(server_id)) {
        next.add_absent_ids(server_id);
      }
    }
  }
  return next.absent_ids_size() != membership.absent_ids_size() ? std::optional(next)
                                                                : std::nullopt;
}

std::optional<proto::ShardMembership> plan_next_membership(
    const proto::ShardMembership& membership, const proto::ShardPlacement& placement,
    ServerId leader_id, const std::vector<ServerId>& healthy_ids) {
  const auto is_healthy = [&](ServerId id) { return contains_server(healthy_ids, id); };
  const auto learner = std::ranges::find_if(membership.target_ids(), [&](ServerId target_id) {
    return is_healthy(target_id) && !contains_server(membership.voter_ids(), target_id);
  });
  proto::ShardMembership next = membership;
  next.set_version(membership.version() + 1);
  auto& voter_ids = *next.mutable_voter_ids();
  if (placement.version() > membership.placement_version()) {
    next.set_placement_version(placement.version());
    *next.mutable_target_ids() = placement.server_ids();
  } else if (const auto surplus_id = find_surplus_voter(membership, leader_id, healthy_ids)) {
    voter_ids.erase(std::ranges::find(voter_ids, *surplus_id));
    erase_servers_if(*next.mutable_absent_ids(), [&](ServerId id) { return id == *surplus_id; });
  } else if (learner != membership.target_ids().end()) {
    voter_ids.Add(*learner);
  } else {
    return std::nullopt;
  }
  return has_present_majority(next, is_healthy) ? std::optional(next) : std::nullopt;
}

}  // namespace epochfs::raft
