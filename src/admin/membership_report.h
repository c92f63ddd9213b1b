#pragma once

#include <nlohmann/json.hpp>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "client/link/replica_survey.h"
#include "proto/placement.pb.h"

// The output of `epochfs admin status`.
namespace epochfs::admin {

struct Outage {
  std::vector<client::AwaitedServer> awaited_servers;
  std::set<ServerId> revoked_server_ids;
};

// `status` has a valid map, and an element for each of its servers and shards. It is absent while
// the root shard has no leader.
[[nodiscard]] nlohmann::ordered_json make_membership_report(
    const std::optional<proto::MembershipStatus>& status, const Outage& outage);
// Formats that report as tables.
[[nodiscard]] std::string format_membership_report(const nlohmann::ordered_json& report);

}  // namespace epochfs::admin
