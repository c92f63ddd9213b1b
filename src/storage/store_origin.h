#pragma once

#include <rocksdb/db.h>

#include "proto/storage.pb.h"

namespace epochfs::storage {

// Derives the origin from what every release leaves in the directory of `database`.
[[nodiscard]] proto::StoreOrigin find_store_origin(rocksdb::DB& database);

}  // namespace epochfs::storage
