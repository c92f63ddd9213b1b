#include "system/fuse_control.h"

#include <fcntl.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <charconv>

#include "base/file_descriptor.h"

namespace epochfs::system {

// The file cannot seek, so each value needs another descriptor.
std::optional<uint64_t> read_request_count(int directory_descriptor) {
  const FileDescriptor file(openat(directory_descriptor, "waiting", O_RDONLY | O_CLOEXEC));
  std::array<char, 32> text{};
  const ssize_t size_bytes = file.is_valid() ? read(file.get(), text.data(), text.size()) : -1;
  if (size_bytes == 0 || (size_bytes < 0 && errno == ENOENT)) {
    return std::nullopt;
  }
  uint64_t request_count = UINT32_MAX;
  std::from_chars(text.begin(), text.end(), request_count);
  return request_count;
}

}  // namespace epochfs::system
