#include "fuse/process/process_memory.h"

#include <sys/sysmacros.h>
#include <sys/uio.h>

#include <algorithm>
#include <utility>

#include "system/thread_files.h"

namespace epochfs::fuse {

std::vector<MemoryMapping> list_mappings(pid_t thread_id) {
  std::ifstream file = system::open_thread_file(thread_id, "maps");
  std::vector<MemoryMapping> mappings;
  MemoryMapping mapping;
  std::string permissions;
  uint32_t major_number = 0;
  uint32_t minor_number = 0;
  char separator = 0;
  while (file >> std::hex >> mapping.addresses.begin >> separator >> mapping.addresses.end >>
         permissions >> mapping.file_offset >> major_number >> separator >> minor_number >>
         std::dec >> mapping.inode_number) {
    std::getline(file, mapping.path);
    mapping.path.erase(0, mapping.path.find_first_not_of(' '));
    mapping.is_shared_writable =
        permissions.find('w') != std::string::npos && permissions.ends_with('s');
    mapping.device_number = makedev(major_number, minor_number);
    mappings.push_back(mapping);
  }
  return mappings;
}

std::string read_memory(pid_t thread_id, const ByteRange& addresses) {
  std::string bytes(addresses.end - addresses.begin, '\0');
  const iovec local{bytes.data(), bytes.size()};
  // NOLINTNEXTLINE(performance-no-int-to-ptr)
  const iovec remote{reinterpret_cast<void*>(addresses.begin), bytes.size()};
  return std::cmp_equal(process_vm_readv(thread_id, &local, 1, &remote, 1, 0), bytes.size())
             ? bytes
             : std::string();
}

std::vector<ByteRange> list_buffers(pid_t thread_id, uint64_t address, uint64_t count,
                                    bool is_vectored) {
  if (!is_vectored) {
    return {{address, address + count}};
  }
  std::vector<ByteRange> buffers;
  for (const iovec& buffer :
       read_array<iovec>(thread_id, address, std::min<uint64_t>(count, UIO_MAXIOV))) {
    const auto begin = reinterpret_cast<uintptr_t>(buffer.iov_base);
    buffers.push_back({begin, begin + buffer.iov_len});
  }
  return buffers;
}

}  // namespace epochfs::fuse
