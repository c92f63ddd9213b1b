#pragma once

#include <cstdint>

#include "fuse/handlers/fuse_adapter.h"

// Once fcntl has set O_DIRECT on a direct handle, Linux 6.1 and 6.12 do not advance the offset of a
// request of io_uring. The next call at the descriptor's offset then repeats that offset, and so
// does the kernel's continuation of a short transfer. No request shows either case. Linux 6.13 to
// 7.2 do the same without that flag.
//
// `flags` are those of the descriptor.
namespace epochfs::fuse {

// Refuses such a READ.
[[nodiscard]] Result<void> check_io_uring_read(FuseRequest& request, const OpenFile& file,
                                               int flags);

// For a WRITE that is no append. Refuses it if it may repeat the offset of such a request, and
// would overwrite its data. Returns whether record_io_uring_write must follow its success.
[[nodiscard]] Result<bool> check_io_uring_write(FuseRequest& request, client::Operation& operation,
                                                uint64_t file_handle, int flags);
void record_io_uring_write(const FuseRequest& request, OpenFile& file);

}  // namespace epochfs::fuse
