#pragma once

#include <cstdint>
#include <optional>

namespace epochfs::system {

// Returns the number of a FUSE connection's unfinished requests, including those that the kernel
// has only queued. `directory_descriptor` is its directory in fusectl. Returns nothing once the
// file system is unmounted, and UINT32_MAX after any other error. Async-signal-safe, and waits for
// no request.
[[nodiscard]] std::optional<uint64_t> read_request_count(int directory_descriptor);

}  // namespace epochfs::system
