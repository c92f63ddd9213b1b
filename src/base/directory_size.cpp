#include "base/directory_size.h"

#include <sys/stat.h>

namespace epochfs {

uint64_t measure_allocated_bytes(const std::filesystem::path& path) {
  uint64_t size_bytes = 0;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(path, error), end; !error && entry != end;
       entry.increment(error)) {
    if (struct stat status{}; ::lstat(entry->path().c_str(), &status) == 0) {
      size_bytes += static_cast<uint64_t>(status.st_blocks) * S_BLKSIZE;
      size_bytes += S_ISDIR(status.st_mode) ? measure_allocated_bytes(entry->path()) : 0;
    }
  }
  return size_bytes;
}

}  // namespace epochfs
