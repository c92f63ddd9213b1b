#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "model/space.h"

namespace epochfs::client {

struct CheckReport {
  uint64_t object_count = 0;
  Space used;
  uint64_t compared_replica_count = 0;
  std::vector<std::string> defects;
  std::vector<std::string> warnings;  // What could not be checked.
};

}  // namespace epochfs::client
