#pragma once

#include <cstdint>
#include <filesystem>

// Faults of this program's calls of pread(2), including those of RocksDB. Thread-safe.
namespace epochfs::storage {

enum class ReadFault : uint8_t {
  kWrongByte,     // The same one at each read.
  kChangingByte,  // Another wrong one at each read.
  kIntermittent,  // Every second read returns the right byte.
  kIoError,
  kBlocking,  // The first read waits for clear_read_faults.
};

// Affects each read that includes `offset` of the file that is now at `path`, until that byte
// is overwritten.
void add_read_fault(const std::filesystem::path& path, uint64_t offset, ReadFault fault);
// Makes each read of a file beneath `directory` fail with EIO.
void add_disk_outage(const std::filesystem::path& directory);
[[nodiscard]] bool has_blocked_read();
void clear_read_faults();

}  // namespace epochfs::storage
