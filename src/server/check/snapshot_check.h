#pragma once

#include <optional>
#include <stop_token>
#include <string>
#include <vector>

#include "model/identifiers.h"
#include "proto/check.pb.h"
#include "storage/key_value_store.h"

namespace epochfs::server {

// Fails with storage::kDamageErrorCode where another reader would restart the process. Returns
// nothing while a copy of the shard has not reached the list.
[[nodiscard]] Result<std::optional<proto::CredentialRevocations>> read_stored_revocations(
    const storage::KeyValueReader& store);

// Verifies the files of `store`, and describes the damage that check_snapshot cannot see
// afterwards.
[[nodiscard]] std::vector<std::string> check_store_files(storage::KeyValueStore& store,
                                                         const std::stop_token& stop_token);

// Computes the digest of `snapshot` and describes its damage. With `includes_records` it also
// checks the records, unless damage hides one of them.
[[nodiscard]] proto::ReplicaCheckReply check_snapshot(const storage::KeyValueReader& snapshot,
                                                      ShardId shard_id, bool includes_records,
                                                      const std::stop_token& stop_token);

}  // namespace epochfs::server
