#pragma once

#include "proto/placement.pb.h"

namespace epochfs::server {

[[nodiscard]] bool have_all_had_leaders(const proto::ClusterMap& map);
[[nodiscard]] bool has_running_steps(const proto::ClusterMap& map);
// Whether no step is running, no server is draining, and each shard has its expected leader.
[[nodiscard]] bool is_map_in_effect(const proto::MembershipStatus& status);
// A controller before release 0.4.1 does not set `is_settled` in this case, because it waits for a
// preferred leader that refuses to lead.
[[nodiscard]] bool is_settled_beside_old_repair(const proto::MembershipStatus& status);

}  // namespace epochfs::server
