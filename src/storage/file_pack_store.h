#pragma once

#include <filesystem>
#include <memory>

#include "base/result.h"
#include "storage/pack_store.h"

namespace epochfs::storage {

// Stores each pack as a file in `directory`, which it creates if necessary.
[[nodiscard]] Result<std::shared_ptr<PackStore>> open_file_pack_store(
    const std::filesystem::path& directory);

}  // namespace epochfs::storage
