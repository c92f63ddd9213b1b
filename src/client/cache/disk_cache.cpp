#include "client/cache/disk_cache.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>
#include <xxhash.h>

#include <utility>

namespace epochfs::client {

Result<std::unique_ptr<DiskCache>> DiskCache::create_cache(const std::string& path,
                                                           uint64_t capacity_bytes) {
  ::unlink(path.c_str());
  FileDescriptor descriptor(::open(path.c_str(), O_RDWR | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
  if (!descriptor.is_valid()) {
    return make_system_error(fmt::format("cannot create the disk cache {:?}", path));
  }
  ::unlink(path.c_str());
  return std::make_unique<DiskCache>(std::move(descriptor), capacity_bytes);
}

std::optional<DiskCache::Location> DiskCache::write_record(std::string_view data) {
  if (data.size() > capacity_bytes_) {
    return std::nullopt;
  }
  const uint64_t remaining_bytes = capacity_bytes_ - (next_offset_ % capacity_bytes_);
  if (data.size() > remaining_bytes) {
    next_offset_ += remaining_bytes;
  }
  const auto file_offset = static_cast<off_t>(next_offset_ % capacity_bytes_);
  if (std::cmp_not_equal(::pwrite(descriptor_.get(), data.data(), data.size(), file_offset),
                         data.size())) {
    // The disk is probably full. Reuse the part of the file that is already allocated.
    next_offset_ += capacity_bytes_ - static_cast<uint64_t>(file_offset);
    return std::nullopt;
  }
  const Location location{next_offset_, data.size(), XXH3_64bits(data.data(), data.size())};
  next_offset_ += data.size();
  return location;
}

std::optional<std::string> DiskCache::read_record(const Location& location) const {
  std::string data(location.size_bytes, '\0');
  const auto file_offset = static_cast<off_t>(location.offset % capacity_bytes_);
  if (std::cmp_not_equal(::pread(descriptor_.get(), data.data(), data.size(), file_offset),
                         data.size()) ||
      XXH3_64bits(data.data(), data.size()) != location.checksum) {
    return std::nullopt;
  }
  return data;
}

}  // namespace epochfs::client
