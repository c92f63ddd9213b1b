#pragma once

#include <sys/types.h>

#include <cstdint>
#include <string>
#include <vector>

#include "model/file_allocation.h"

// The address space of a caller. Each function can wait for a page fault on the mount, so none may
// run under the lock of the handlers. Their results are empty if the thread cannot be inspected.
namespace epochfs::fuse {

struct MemoryMapping {
  ByteRange addresses;
  bool is_shared_writable = false;
  uint64_t file_offset = 0;
  dev_t device_number = 0;
  uint64_t inode_number = 0;
  std::string path;
};

[[nodiscard]] std::vector<MemoryMapping> list_mappings(pid_t thread_id);
// Returns those that overlap `addresses`, possibly without their paths.
[[nodiscard]] std::vector<MemoryMapping> list_shared_writable_mappings(pid_t thread_id,
                                                                       const ByteRange& addresses);

[[nodiscard]] std::string read_memory(pid_t thread_id, const ByteRange& addresses);

template <typename Element>
[[nodiscard]] std::vector<Element> read_array(pid_t thread_id, uint64_t address, uint64_t count) {
  const std::string bytes = read_memory(thread_id, {address, address + (count * sizeof(Element))});
  std::vector<Element> elements(bytes.size() / sizeof(Element));
  bytes.copy(reinterpret_cast<char*>(elements.data()), bytes.size());
  return elements;
}

// Returns the buffers of a read or write, whose arguments name an array of iovec if `is_vectored`.
[[nodiscard]] std::vector<ByteRange> list_buffers(pid_t thread_id, uint64_t address, uint64_t count,
                                                  bool is_vectored);

}  // namespace epochfs::fuse
