#pragma once

#include "base/result.h"
#include "model/identifiers.h"
#include "proto/model.pb.h"

// The rules of proto/model.proto that can be checked without the shard's state.
namespace epochfs::server {

// Checks the sequence numbers, the order of the objects, and that all objects and the charge belong
// to `shard_id`.
[[nodiscard]] Result<void> check_part_form(ShardId shard_id, const proto::ChangeSet& change_set);

// Checks `change`, an element of `change_set`.
[[nodiscard]] Result<void> check_object_change_form(SessionId session_id,
                                                    const proto::ChangeSet& change_set,
                                                    const proto::ObjectChange& change);

}  // namespace epochfs::server
