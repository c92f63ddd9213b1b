#include "fuse/process/read_calls.h"

#include <fmt/core.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <iterator>
#include <optional>
#include <string>

#include "fuse/process/call_registers.h"
#include "fuse/process/process_memory.h"
#include "fuse/process/submissions.h"
#include "system/mount_table.h"
#include "system/thread_files.h"

namespace epochfs::fuse {
namespace {

constexpr int kMaxCopyCount = 100;

std::vector<Submission> list_reads(pid_t thread_id, const CallRegisters& call) {
  const CallArguments& arguments = call.arguments;
  const auto make_read = [&](bool is_vectored, uint64_t offset) {
    return std::vector<Submission>{{.descriptor = static_cast<int>(arguments[0]),
                                    .is_vectored = is_vectored,
                                    .offset = offset,
                                    .address = arguments[1],
                                    .count = arguments[2]}};
  };
  switch (call.number) {
#ifdef __x86_64__
    case 180:  // The pread64 of i386.
      return make_read(false, arguments[3] | arguments[4] << 32U);
    case 3:  // The read of i386.
#endif
    case SYS_read:
    case SYS_readv:
      return make_read(call.number == SYS_readv, UINT64_MAX);
    case SYS_pread64:
    case SYS_preadv:
    case SYS_preadv2:
      return make_read(call.number != SYS_pread64, arguments[3]);
    default:
      return list_submissions(thread_id, /*is_write=*/false);
  }
}

bool is_epochfs_device(pid_t thread_id, dev_t device_number) {
  const std::string device_text = fmt::format("{}:{}", major(device_number), minor(device_number));
  std::string table;
  std::getline(system::open_thread_file(thread_id, "mountinfo"), table, '\0');
  return std::ranges::any_of(system::parse_mount_table(table), [&](const auto& entry) {
    return entry.device_number == device_text && entry.is_epochfs();
  });
}

// Returns the mapped parts of the buffers of `read`, with a `data_offset` within the whole call.
std::vector<MappedBuffer> list_mapped_parts(pid_t thread_id, const Submission& read) {
  std::vector<MappedBuffer> parts;
  uint64_t data_offset = 0;
  for (const ByteRange& buffer :
       list_buffers(thread_id, read.address, read.count, read.is_vectored)) {
    for (const MemoryMapping& mapping : list_shared_writable_mappings(thread_id, buffer)) {
      const uint64_t address = std::max(buffer.begin, mapping.addresses.begin);
      if (is_epochfs_device(thread_id, mapping.device_number)) {
        parts.push_back({mapping.device_number, mapping.inode_number,
                         mapping.file_offset + (address - mapping.addresses.begin), address,
                         data_offset + (address - buffer.begin),
                         std::min(buffer.end, mapping.addresses.end) - address});
      }
    }
    data_offset += buffer.end - buffer.begin;
  }
  return parts;
}

// Keeps the bytes of `parts` whose `data_offset` is in `range`, and makes that relative to `range`.
void crop_parts(std::vector<MappedBuffer>& parts, const ByteRange& range) {
  for (MappedBuffer& part : parts) {
    const uint64_t begin = std::max(part.data_offset, range.begin);
    const uint64_t end = std::max(begin, std::min(part.data_offset + part.size_bytes, range.end));
    part.file_offset += begin - part.data_offset;
    part.address += begin - part.data_offset;
    part.data_offset = begin - range.begin;
    part.size_bytes = end - begin;
  }
  std::erase_if(parts, [](const MappedBuffer& part) { return part.size_bytes == 0; });
}

// Returns how many bytes `read` has transferred before `offset` of the file, if it reads that byte.
std::optional<uint64_t> find_data_offset(pid_t thread_id, const Submission& read, InodeId source_id,
                                         uint64_t offset) {
  // The offset of the descriptor advances only at the end of the call.
  const uint64_t call_offset =
      read.offset == UINT64_MAX && read.descriptor
          ? read_descriptor_field(thread_id, *read.descriptor, "pos:").value_or(UINT64_MAX)
          : read.offset;
  if (offset < call_offset) {
    return std::nullopt;
  }
  uint64_t size_bytes = 0;
  for (const ByteRange& buffer :
       list_buffers(thread_id, read.address, read.count, read.is_vectored)) {
    size_bytes += buffer.end - buffer.begin;
  }
  if (offset - call_offset >= size_bytes ||
      (read.descriptor &&
       read_descriptor_field(thread_id, *read.descriptor, "ino:") != source_id)) {
    return std::nullopt;
  }
  return offset - call_offset;
}

}  // namespace

ReadBuffers find_mapped_buffers(pid_t thread_id, InodeId source_id, const ByteRange& range) {
  const std::string text = read_call_text(thread_id);
  const std::optional<CallRegisters> call = parse_call_registers(text);
  if (!call) {
    return {.is_pending = text == kRunningCallText};
  }
  const std::vector<Submission> reads = list_reads(thread_id, *call);
  if (reads.size() == 1 && list_mapped_parts(thread_id, reads.front()).empty()) {
    return {};
  }
  std::optional<ReadBuffers> buffers;
  for (const Submission& read : reads) {
    const std::optional<uint64_t> offset =
        find_data_offset(thread_id, read, source_id, range.begin);
    if (!offset) {
      continue;
    }
    std::vector<MappedBuffer> parts = list_mapped_parts(thread_id, read);
    crop_parts(parts, {*offset, *offset + (range.end - range.begin)});
    if (!buffers) {
      buffers = ReadBuffers{.parts = std::move(parts)};
    } else if (buffers->parts != parts) {
      buffers->is_ambiguous = true;
      std::ranges::copy(parts, std::back_inserter(buffers->parts));
    }
  }
  return buffers.value_or(ReadBuffers{});
}

// The copy pins each page too, so only a later read shows whether the file has kept it.
Result<void> copy_to_mapping(pid_t thread_id, uint64_t address, std::string_view data) {
  const uint64_t page_bytes = getpagesize();
  while (!data.empty()) {
    const std::string_view part = data.substr(0, page_bytes - (address % page_bytes));
    const iovec local{const_cast<char*>(part.data()), part.size()};
    // NOLINTNEXTLINE(performance-no-int-to-ptr)
    const iovec remote{reinterpret_cast<void*>(address), part.size()};
    for (int count = 0; read_memory(thread_id, {address, address + part.size()}) != part; ++count) {
      if (count == kMaxCopyCount || process_vm_writev(thread_id, &local, 1, &remote, 1, 0) < 0) {
        return make_error(std::errc::bad_address, "cannot store to address={:#x} of thread_id={}",
                          address, thread_id);
      }
    }
    address += part.size();
    data.remove_prefix(part.size());
  }
  return {};
}

}  // namespace epochfs::fuse
