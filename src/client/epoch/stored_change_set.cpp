#include "client/epoch/stored_change_set.h"

#include <unistd.h>
#include <xxhash.h>

#include <utility>

#include "base/check.h"
#include "base/serialization.h"
#include "model/epoch_encoding.h"
#include "model/fold.h"

namespace epochfs::client {
namespace {

std::string remove_writes(const std::string& encoded) {
  std::string buffer;
  const std::string_view serialized = decode_epoch(encoded, buffer).value();
  proto::ChangeSet change_set;
  CHECK(change_set.ParseFromArray(serialized.data(), static_cast<int>(serialized.size())));
  for (proto::ObjectChange& change : *change_set.mutable_objects()) {
    change.clear_writes();
  }
  return serialize_message(change_set);
}

}  // namespace

StoredChangeSet::StoredChangeSet(std::string data)
    : size_bytes_(data.size()),
      location_{.data = std::make_shared<const std::string>(std::move(data))} {}

StoredChangeSet::Location StoredChangeSet::get_location() const {
  const MutexLock lock(mutex_);
  return location_;
}

std::shared_ptr<const std::string> StoredChangeSet::find_data() const {
  const MutexLock lock(mutex_);
  return location_.data ? location_.data : loaded_data_.lock();
}

std::shared_ptr<const std::string> StoredChangeSet::load_data() const {
  if (std::shared_ptr<const std::string> data = find_data()) {
    return data;
  }
  const Location location = get_location();
  const auto data = std::make_shared<std::string>(size_bytes_, '\0');
  const ssize_t read_bytes =
      pread(location.file->get(), data->data(), size_bytes_, static_cast<off_t>(location.offset));
  if (std::cmp_not_equal(read_bytes, size_bytes_) ||
      XXH3_64bits(data->data(), size_bytes_) != location.checksum) {
    return nullptr;
  }
  const MutexLock lock(mutex_);
  if (std::shared_ptr<const std::string> concurrent_data = loaded_data_.lock()) {
    return concurrent_data;
  }
  loaded_data_ = data;
  return data;
}

std::string StoredChangeSet::get_metadata() const {
  const Location location = get_location();
  return location.data ? remove_writes(*location.data) : *location.metadata;
}

void StoredChangeSet::move_to_file(std::shared_ptr<const FileDescriptor> file, uint64_t offset) {
  const std::shared_ptr<const std::string> data = load_data();
  if (std::cmp_equal(pwrite(file->get(), data->data(), size_bytes_, static_cast<off_t>(offset)),
                     size_bytes_)) {
    const uint64_t checksum = XXH3_64bits(data->data(), size_bytes_);
    auto metadata = std::make_shared<const std::string>(remove_writes(*data));
    const MutexLock lock(mutex_);
    location_ = {.file = std::move(file),
                 .offset = offset,
                 .checksum = checksum,
                 .metadata = std::move(metadata)};
  }
}

}  // namespace epochfs::client
