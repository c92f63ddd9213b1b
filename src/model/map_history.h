// Map versions, terms and log indexes repeat after a restore, and in a new file system with the
// same cluster file. Each leader of the root shard therefore adds a random id to the map, by which
// two maps show whether one follows from the other.
#pragma once

#include <cstdint>

#include "model/identifiers.h"
#include "proto/cluster.pb.h"

namespace epochfs {

// Gives `map` its next version.
void add_map_origin(proto::ClusterMap& map, uint64_t random_number);
// Bounds the size of `map`, and returns whether that has changed it. Keeps the first origin, the
// latest ones, and those of the versions from `min_version` on.
bool drop_old_origins(proto::ClusterMap& map, uint64_t min_version);

// Whether `map` proves that the shard has had a leader.
[[nodiscard]] bool has_had_leader(const proto::ClusterMap& map, ShardId shard_id);

// Returns 0 for a map without an origin.
[[nodiscard]] uint64_t get_origin_id(const proto::ClusterMap& map);

// Whether `map` may follow from a map of `version` and `origin_id`, which is not newer.
[[nodiscard]] bool may_follow_from(const proto::ClusterMap& map, uint64_t version,
                                   uint64_t origin_id);

// Whether neither map is known to follow from the other.
[[nodiscard]] bool have_diverged(const proto::ClusterMap& map, const proto::ClusterMap& other);
// Returns the first version in which such maps differ, or 0 if they have not diverged.
[[nodiscard]] uint64_t find_diverged_version(const proto::ClusterMap& map,
                                             const proto::ClusterMap& other);

}  // namespace epochfs
