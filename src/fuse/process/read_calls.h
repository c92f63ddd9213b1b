#pragma once

#include <sys/types.h>

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "model/file_allocation.h"
#include "model/identifiers.h"

// None of these functions may run under the lock of the handlers.
namespace epochfs::fuse {

// A part of the buffer of a read that is a shared writable mapping of a file on any epochfs mount.
struct MappedBuffer {
  dev_t device_number = 0;
  InodeId inode_id = 0;
  uint64_t file_offset = 0;
  uint64_t address = 0;
  uint64_t data_offset = 0;  // In the data of the READ.
  uint64_t size_bytes = 0;

  friend bool operator==(const MappedBuffer&, const MappedBuffer&) = default;
};

// A part that is in no shared mapping.
struct PrivateBuffer {
  ByteRange addresses;
  uint64_t data_offset = 0;  // In the data of the READ.
};

struct ReadBuffers {
  std::string registers;  // Of the call.
  std::vector<MappedBuffer> mapped_parts;
  std::vector<PrivateBuffer> private_parts;
};

// Returns the parts that receive `range` of the file `source_id` on the mount `device_number`, if
// the thread sleeps in a synchronous read of that file. Returns nothing if the thread is not
// asleep.
[[nodiscard]] std::optional<ReadBuffers> find_read_buffers(pid_t thread_id, dev_t device_number,
                                                           InodeId source_id,
                                                           const ByteRange& range);

// Copies the data of the READ to the private parts. Stops, and returns false, if the thread no
// longer sleeps in that call.
[[nodiscard]] Result<bool> copy_to_private_buffers(pid_t thread_id, const ReadBuffers& buffers,
                                                   std::string_view data);

// Copies `data` to a mapping of the thread, until the file's current pages have it.
Result<void> copy_to_mapping(pid_t thread_id, uint64_t address, std::string_view data);

}  // namespace epochfs::fuse
