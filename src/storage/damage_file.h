#pragma once

// The file that holds a store's DamageRecord. It exists only while the store has damage.

#include <filesystem>

#include "base/result.h"
#include "proto/storage.pb.h"

namespace epochfs::storage {

// If the file is damaged itself, the result lists all keys as damaged.
[[nodiscard]] Result<proto::DamageRecord> load_damage_record(const std::filesystem::path& path);
// Atomic and durable.
[[nodiscard]] Result<void> store_damage_record(const std::filesystem::path& path,
                                               const proto::DamageRecord& record);

}  // namespace epochfs::storage
