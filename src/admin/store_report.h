#pragma once

#include <nlohmann/json.hpp>
#include <string>

#include "proto/placement.pb.h"

// The part of `admin status` that describes the scrub and the damage of each replica.
namespace epochfs::admin {

[[nodiscard]] nlohmann::ordered_json describe_stores(const proto::ShardReport& report);
// Each of `shards` has an "id", and "stores" from describe_stores.
[[nodiscard]] std::string format_stores(const nlohmann::ordered_json& shards);

}  // namespace epochfs::admin
