#include "fuse/process/read_calls.h"

#include <fmt/core.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <optional>
#include <string>
#include <utility>

#include "fuse/coherence/page_ranges.h"
#include "fuse/process/call_registers.h"
#include "fuse/process/process_memory.h"
#include "fuse/transport/thread_state.h"
#include "system/mount_table.h"
#include "system/thread_files.h"

namespace epochfs::fuse {
namespace {

constexpr int kMaxCopyCount = 100;
#ifdef __x86_64__
constexpr bool kIsX86 = true;
#else
constexpr bool kIsX86 = false;
#endif

struct ReadCall {
  uint64_t descriptor = 0;
  std::vector<ByteRange> buffers;
  uint64_t offset = 0;  // UINT64_MAX for that of the descriptor.
};

// The numbers are those of i386. No 64-bit call with one of them sends a READ.
std::optional<ReadCall> parse_32_bit_read(pid_t thread_id, const CallRegisters& call) {
  constexpr int64_t kRead = 3;
  constexpr int64_t kReadv = 145;
  constexpr int64_t kPread = 180;
  constexpr std::array<int64_t, 3> kVectoredNumbers{kReadv, 333, 378};
  const auto& [number, arguments, is_worker] = call;
  ReadCall read{.descriptor = arguments[0],
                .offset = number == kRead || number == kReadv ? UINT64_MAX
                                                              : arguments[3] | arguments[4] << 32U};
  if (number == kRead || number == kPread) {
    read.buffers = list_buffers(thread_id, arguments[1], arguments[2], /*is_vectored=*/false);
  } else if (std::ranges::count(kVectoredNumbers, number) != 0) {
    for (const auto& [address, size_bytes] : read_array<std::array<uint32_t, 2>>(
             thread_id, arguments[1], std::min<uint64_t>(arguments[2], UIO_MAXIOV))) {
      read.buffers.push_back({address, uint64_t{address} + size_bytes});
    }
  } else {
    return std::nullopt;
  }
  return read;
}

std::optional<ReadCall> parse_read(pid_t thread_id, const CallRegisters& call) {
  const auto& [number, arguments, is_worker] = call;
  const bool is_vectored = number == SYS_readv || number == SYS_preadv || number == SYS_preadv2;
  if (!is_vectored && number != SYS_read && number != SYS_pread64) {
    return kIsX86 ? parse_32_bit_read(thread_id, call) : std::nullopt;
  }
  return ReadCall{arguments[0], list_buffers(thread_id, arguments[1], arguments[2], is_vectored),
                  number == SYS_read || number == SYS_readv ? UINT64_MAX : arguments[3]};
}

bool is_in_mount_table(pid_t thread_id, dev_t device_number) {
  const std::string device_text = fmt::format("{}:{}", major(device_number), minor(device_number));
  std::string table;
  std::getline(system::open_thread_file(thread_id, "mountinfo"), table, '\0');
  return std::ranges::any_of(system::parse_mount_table(table), [&](const auto& entry) {
    return entry.device_number == device_text && entry.is_epochfs();
  });
}

Result<void> make_store_error(pid_t thread_id, uint64_t address) {
  return make_error(std::errc::bad_address, "cannot store to address={:#x} of thread_id={}",
                    address, thread_id);
}

Result<void> write_memory(pid_t thread_id, uint64_t address, std::string_view data) {
  const iovec local{const_cast<char*>(data.data()), data.size()};
  // NOLINTNEXTLINE(performance-no-int-to-ptr)
  const iovec remote{reinterpret_cast<void*>(address), data.size()};
  return std::cmp_equal(process_vm_writev(thread_id, &local, 1, &remote, 1, 0), data.size())
             ? Result<void>()
             : make_store_error(thread_id, address);
}

}  // namespace

std::optional<ReadBuffers> find_read_buffers(pid_t thread_id, dev_t device_number,
                                             InodeId source_id, const ByteRange& range) {
  ReadBuffers parts{.registers = read_system_call(thread_id).registers};
  if (parts.registers == kRunningCallText) {
    return std::nullopt;
  }
  const std::optional<ReadCall> read = parse_read(
      thread_id, parse_call_registers(parts.registers).value_or(CallRegisters{.number = -1}));
  if (!read || read_descriptor_field(thread_id, read->descriptor, "ino:") != source_id) {
    return parts;
  }
  // The offset of the descriptor advances only at the end of the call.
  const std::optional<uint64_t> call_offset =
      read->offset != UINT64_MAX ? read->offset
                                 : read_descriptor_field(thread_id, read->descriptor, "pos:");
  if (!call_offset) {
    return parts;
  }
  uint64_t offset = *call_offset;
  for (const ByteRange& buffer : read->buffers) {
    const auto get_source_offset = [&](uint64_t address) {
      return offset + (std::clamp(address, buffer.begin, buffer.end) - buffer.begin);
    };
    std::vector<ByteRange> private_ranges{range};
    subtract_range(private_ranges, {0, offset});
    subtract_range(private_ranges, {get_source_offset(buffer.end), UINT64_MAX});
    for (const MemoryMapping& mapping : list_shared_writable_mappings(thread_id, buffer)) {
      const uint64_t begin = std::max(range.begin, get_source_offset(mapping.addresses.begin));
      const uint64_t end = std::min(range.end, get_source_offset(mapping.addresses.end));
      if (begin < end) {
        subtract_range(private_ranges, {begin, end});
      }
      if (begin < end && (mapping.device_number == device_number ||
                          is_in_mount_table(getpid(), mapping.device_number) ||
                          is_in_mount_table(thread_id, mapping.device_number))) {
        const uint64_t address = buffer.begin + (begin - offset);
        parts.mapped_parts.push_back({mapping.device_number, mapping.inode_number,
                                      mapping.file_offset + (address - mapping.addresses.begin),
                                      address, begin - range.begin, end - begin});
      }
    }
    for (const auto& [begin, end] : private_ranges) {
      parts.private_parts.push_back(
          {{buffer.begin + (begin - offset), buffer.begin + (end - offset)}, begin - range.begin});
    }
    offset += buffer.end - buffer.begin;
  }
  return parts;
}

Result<bool> copy_to_private_buffers(pid_t thread_id, const ReadBuffers& buffers,
                                     std::string_view data) {
  for (const auto& [addresses, data_offset] : buffers.private_parts) {
    if (read_call_text(thread_id) != buffers.registers) {
      return false;
    }
    RETURN_IF_ERROR(write_memory(thread_id, addresses.begin,
                                 data.substr(data_offset, addresses.end - addresses.begin)));
  }
  return true;
}

// The copy pins each page too, so only a later read shows whether the file has kept it.
Result<void> copy_to_mapping(pid_t thread_id, uint64_t address, std::string_view data) {
  const uint64_t page_bytes = getpagesize();
  while (!data.empty()) {
    const std::string_view part = data.substr(0, page_bytes - (address % page_bytes));
    for (int count = 0; read_memory(thread_id, {address, address + part.size()}) != part; ++count) {
      RETURN_IF_ERROR(count == kMaxCopyCount ? make_store_error(thread_id, address)
                                             : write_memory(thread_id, address, part));
    }
    address += part.size();
    data.remove_prefix(part.size());
  }
  return {};
}

}  // namespace epochfs::fuse
