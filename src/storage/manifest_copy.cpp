#include "storage/manifest_copy.h"

#include <fcntl.h>

#include <utility>

#include "storage/file.h"

namespace epochfs::storage {

void ManifestCopy::copy_new_records(const LiveFile& manifest) {
  const std::scoped_lock lock(mutex_);
  if (manifest.number > file_number_) {
    file_number_ = manifest.number;
    records_.clear();
  }
  const size_t old_bytes = records_.size();
  if (manifest.number != file_number_ || manifest.size_bytes <= old_bytes) {
    return;
  }
  const auto read_new_bytes = [&](const File& file) {
    return file.read_range(old_bytes, manifest.size_bytes - old_bytes);
  };
  records_ += File::open_path(manifest.path, O_RDONLY).and_then(read_new_bytes).value_or("");
  records_.resize(get_intact_manifest_bytes(records_, old_bytes));
}

bool ManifestCopy::rewrite_file(const LiveFile& manifest) const {
  const std::scoped_lock lock(mutex_);
  const auto write_records = [this](const File& file) {
    return file.write_range(0, records_).and_then([&] { return file.sync_data(); });
  };
  return manifest.number == file_number_ &&
         File::open_path(manifest.path, O_WRONLY).and_then(write_records);
}

void ManifestCopy::clear_records() {
  const std::scoped_lock lock(mutex_);
  file_number_ = 0;
  records_.clear();
}

}  // namespace epochfs::storage
