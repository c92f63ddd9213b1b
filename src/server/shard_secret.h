#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "server/shard_context.h"

namespace epochfs::server {

// Release 0.1.0 does not know the record of the secret.
inline constexpr uint32_t kSecretFormatVersion = 2;

// Returns shared_cache::kKeyBytes that only this shard can compute. They are the same for each
// `purpose` under all its leaders. The first call stores a record, so a result may leave the shard
// only after the commit, as every reply does. Requires kSecretFormatVersion.
[[nodiscard]] std::string derive_secret(ShardContext& context, std::string_view purpose);

}  // namespace epochfs::server
