#pragma once

#include "client/client_status.h"
#include "client/session_context.h"

namespace epochfs::client {

[[nodiscard]] CacheCapacity get_cache_capacity(const SessionContext& context);

}  // namespace epochfs::client
