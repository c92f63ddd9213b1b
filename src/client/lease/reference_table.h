#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>

#include "model/identifiers.h"

namespace epochfs::client {

// The number of references that the client's user holds on each object. It outlives sessions.
using ReferenceTable = absl::btree_map<InodeId, uint64_t>;

}  // namespace epochfs::client
