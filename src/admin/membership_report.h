#pragma once

#include <nlohmann/json.hpp>
#include <string>

#include "proto/placement.pb.h"

// The output of `epochfs admin status`.
namespace epochfs::admin {

// `status` has a valid map, and an element for each of its servers and shards.
[[nodiscard]] nlohmann::ordered_json make_membership_report(const proto::MembershipStatus& status);
// Formats that report as tables.
[[nodiscard]] std::string format_membership_report(const nlohmann::ordered_json& report);

}  // namespace epochfs::admin
