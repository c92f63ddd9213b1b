#include "fuse/process/process_memory.h"

#include <fcntl.h>
#include <sys/ioctl.h>
#include <sys/sysmacros.h>
#include <sys/uio.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <utility>

#include "base/file_descriptor.h"
#include "system/thread_files.h"

namespace epochfs::fuse {
namespace {

// The argument of PROCMAP_QUERY, which exists from Linux 6.11 on.
struct MappingQuery {
  uint64_t query_bytes = sizeof(MappingQuery);
  uint64_t flags = 0x1a;  // VMA_WRITABLE, VMA_SHARED and COVERING_OR_NEXT_VMA.
  uint64_t address = 0;
  ByteRange addresses;
  uint64_t mapping_flags = 0;
  uint64_t page_bytes = 0;
  uint64_t file_offset = 0;
  uint64_t inode_number = 0;
  uint32_t major_number = 0;
  uint32_t minor_number = 0;
  std::array<uint64_t, 3> name_and_build_id{};
};

}  // namespace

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

std::vector<MemoryMapping> list_shared_writable_mappings(pid_t thread_id,
                                                         const ByteRange& addresses) {
  const FileDescriptor file(
      open(system::get_thread_path(thread_id, "maps").c_str(), O_RDONLY | O_CLOEXEC));
  std::vector<MemoryMapping> mappings;
  for (MappingQuery query{.address = addresses.begin}; query.address < addresses.end;
       query = {.address = query.addresses.end}) {
    if (ioctl(file.get(), _IOWR('f', 17, MappingQuery), &query) != 0) {
      if (errno != ENOENT) {
        mappings = list_mappings(thread_id);
      }
      break;
    }
    mappings.push_back({query.addresses, /*is_shared_writable=*/true, query.file_offset,
                        makedev(query.major_number, query.minor_number), query.inode_number});
  }
  std::erase_if(mappings, [&](const MemoryMapping& mapping) {
    return !mapping.is_shared_writable || mapping.addresses.end <= addresses.begin ||
           addresses.end <= mapping.addresses.begin;
  });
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
