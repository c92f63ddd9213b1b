#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <utility>

#include "base/file_descriptor.h"
#include "base/result.h"

namespace epochfs::client {

// A ring buffer in an unlinked file. It holds only data that can be fetched again, so a failed
// write or a damaged record is a cache miss.
class DiskCache {
 public:
  struct Location {
    uint64_t offset = 0;  // Grows without wrapping.
    uint64_t size_bytes = 0;
    uint64_t checksum = 0;
  };

  [[nodiscard]] static Result<std::unique_ptr<DiskCache>> create_cache(const std::string& path,
                                                                       uint64_t capacity_bytes);

  DiskCache(FileDescriptor descriptor, uint64_t capacity_bytes)
      : descriptor_(std::move(descriptor)), capacity_bytes_(capacity_bytes) {}

  std::optional<Location> write_record(std::string_view data);
  [[nodiscard]] std::optional<std::string> read_record(const Location& location) const;
  [[nodiscard]] bool is_overwritten(const Location& location) const {
    return next_offset_ - location.offset > capacity_bytes_;
  }

 private:
  FileDescriptor descriptor_;
  uint64_t capacity_bytes_;
  uint64_t next_offset_ = 0;
};

}  // namespace epochfs::client
