#pragma once

#include <mutex>
#include <string>

#include "storage/file_inspection.h"

namespace epochfs::storage {

// The verified start of an open database's manifest, in memory. RocksDB has no call that writes a
// new manifest, and without one the store does not open again. Thread-safe.
class ManifestCopy {
 public:
  // Adds the intact records that `manifest` has gained, or starts over for another file.
  void copy_new_records(const LiveFile& manifest);
  // Overwrites the start of `manifest` with the copy. Returns false if that has failed.
  [[nodiscard]] bool rewrite_file(const LiveFile& manifest) const;
  void clear_records();

 private:
  mutable std::mutex mutex_;
  uint64_t file_number_ = 0;
  std::string records_;
};

}  // namespace epochfs::storage
