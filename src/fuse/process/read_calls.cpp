#include "fuse/process/read_calls.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>

#include <algorithm>
#include <optional>
#include <string>

#include "fuse/process/call_registers.h"
#include "fuse/process/process_memory.h"
#include "system/thread_files.h"

namespace epochfs::fuse {

std::vector<MappedBuffer> find_mapped_buffers(pid_t thread_id, InodeId source_id,
                                              const ByteRange& range) {
  const auto [number, arguments, is_worker] =
      parse_call_registers(read_call_text(thread_id)).value_or(CallRegisters{.number = -1});
  const bool is_vectored = number == SYS_readv || number == SYS_preadv || number == SYS_preadv2;
  if (!is_vectored && number != SYS_read && number != SYS_pread64) {
    return {};
  }
  const std::string path =
      system::get_thread_path(thread_id, fmt::format("fd/{}", static_cast<int>(arguments[0])));
  struct statx source{};
  if (statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC, STATX_INO, &source) != 0 ||
      source.stx_ino != source_id) {
    return {};
  }
  std::vector<MemoryMapping> mappings = list_mappings(thread_id);
  std::erase_if(mappings, [&](const MemoryMapping& mapping) {
    return !mapping.is_shared_writable ||
           mapping.device_number != makedev(source.stx_dev_major, source.stx_dev_minor);
  });
  if (mappings.empty()) {
    return {};
  }
  // The offset of the descriptor advances only at the end of the call.
  const bool has_offset = number != SYS_read && number != SYS_readv && arguments[3] != UINT64_MAX;
  const std::optional<uint64_t> call_offset =
      has_offset ? arguments[3] : read_descriptor_field(thread_id, arguments[0], "pos:");
  if (!call_offset) {
    return {};
  }
  std::vector<MappedBuffer> parts;
  uint64_t offset = *call_offset;
  for (const ByteRange& buffer : list_buffers(thread_id, arguments[1], arguments[2], is_vectored)) {
    for (const MemoryMapping& mapping : mappings) {
      const auto get_source_offset = [&](uint64_t address) {
        return offset + (std::clamp(address, buffer.begin, std::max(buffer.begin, buffer.end)) -
                         buffer.begin);
      };
      const uint64_t begin = std::max(range.begin, get_source_offset(mapping.addresses.begin));
      const uint64_t end = std::min(range.end, get_source_offset(mapping.addresses.end));
      if (begin < end) {
        const uint64_t file_offset =
            mapping.file_offset + (buffer.begin + (begin - offset) - mapping.addresses.begin);
        parts.push_back({mapping.inode_number,
                         {file_offset, file_offset + (end - begin)},
                         begin - range.begin});
      }
    }
    offset += buffer.end - buffer.begin;
  }
  return parts;
}

}  // namespace epochfs::fuse
