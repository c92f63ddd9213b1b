#pragma once

#include <rocksdb/db.h>

#include <filesystem>

#include "base/result.h"
#include "proto/storage.pb.h"

namespace epochfs::storage {

// Derives the origin from what every release leaves in the directory of `database`.
[[nodiscard]] proto::StoreOrigin find_store_origin(rocksdb::DB& database);
// Durably keeps the store in `directory` from having STORE_ORIGIN_LOG.
[[nodiscard]] Result<void> mark_store_as_copy(const std::filesystem::path& directory);
// Durably gives the store in `directory` STORE_ORIGIN_SUSPECT_COPY.
[[nodiscard]] Result<void> mark_store_as_suspect_copy(const std::filesystem::path& directory);

}  // namespace epochfs::storage
