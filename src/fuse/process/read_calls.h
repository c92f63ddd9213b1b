#pragma once

#include <sys/types.h>

#include <cstdint>
#include <vector>

#include "model/file_allocation.h"
#include "model/identifiers.h"

namespace epochfs::fuse {

// A part of the buffer of a read that is a shared mapping of a file on the same mount.
struct MappedBuffer {
  InodeId inode_id = 0;
  ByteRange file_range;
  uint64_t data_offset = 0;  // In the data of the READ.
};

// Returns the parts that receive `range` of the file `source_id`, if the thread sleeps in a read of
// that file. Must not run under the lock of the handlers.
[[nodiscard]] std::vector<MappedBuffer> find_mapped_buffers(pid_t thread_id, InodeId source_id,
                                                            const ByteRange& range);

}  // namespace epochfs::fuse
