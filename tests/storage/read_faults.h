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
};

// Affects each read that includes `offset` of the file that is now at `path`, until that byte
// is overwritten.
void add_read_fault(const std::filesystem::path& path, uint64_t offset, ReadFault fault);
void clear_read_faults();

}  // namespace epochfs::storage
