#pragma once

#include <filesystem>

#include "support/seeded_random.h"

namespace epochfs {

// Removes, truncates or corrupts one random file in `directory`, if it has any.
void damage_random_file(const std::filesystem::path& directory, SeededRandom& random);

}  // namespace epochfs
