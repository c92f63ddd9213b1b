#include "client/epoch/stored_change_set.h"

#include <unistd.h>
#include <xxhash.h>

#include <utility>

#include "base/check.h"

namespace epochfs::client {

StoredChangeSet::StoredChangeSet(std::string data)
    : size_bytes_(data.size()),
      location_{.data = std::make_shared<const std::string>(std::move(data))} {}

std::shared_ptr<const std::string> StoredChangeSet::load_data() const {
  Location location;
  {
    const MutexLock lock(mutex_);
    location = location_;
  }
  if (location.data) {
    return location.data;
  }
  const auto data = std::make_shared<std::string>(size_bytes_, '\0');
  const ssize_t read_bytes =
      pread(location.file->get(), data->data(), size_bytes_, static_cast<off_t>(location.offset));
  CHECK(std::cmp_equal(read_bytes, size_bytes_) &&
            XXH3_64bits(data->data(), size_bytes_) == location.checksum,
        "the disk of the state directory has lost an epoch of size_bytes={}", size_bytes_);
  return data;
}

void StoredChangeSet::move_to_file(std::shared_ptr<const FileDescriptor> file, uint64_t offset) {
  const std::shared_ptr<const std::string> data = load_data();
  if (std::cmp_equal(pwrite(file->get(), data->data(), size_bytes_, static_cast<off_t>(offset)),
                     size_bytes_)) {
    const uint64_t checksum = XXH3_64bits(data->data(), size_bytes_);
    const MutexLock lock(mutex_);
    location_ = {.file = std::move(file), .offset = offset, .checksum = checksum};
  }
}

}  // namespace epochfs::client
