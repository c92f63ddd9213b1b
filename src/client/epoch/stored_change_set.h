#pragma once

#include <cstdint>
#include <memory>
#include <string>

#include "base/file_descriptor.h"
#include "base/mutex.h"

namespace epochfs::client {

// The encoded change set of a sealed epoch, in memory or in a file. All methods are thread-safe.
class StoredChangeSet {
 public:
  explicit StoredChangeSet(std::string data);

  [[nodiscard]] uint64_t get_size_bytes() const { return size_bytes_; }
  // Waits for no disk. Returns null if only the file has the data, and no result of load_data
  // exists.
  [[nodiscard]] std::shared_ptr<const std::string> find_data() const;
  // Returns null if the file is unreadable or damaged.
  [[nodiscard]] std::shared_ptr<const std::string> load_data() const;
  // Returns a serialized ChangeSet without its writes. Waits for no disk.
  [[nodiscard]] std::string get_metadata() const;
  // Call it at most once. The data stays in memory if the write fails.
  void move_to_file(std::shared_ptr<const FileDescriptor> file, uint64_t offset);

 private:
  struct Location {
    std::shared_ptr<const std::string> data;  // Null if `file` has it.
    std::shared_ptr<const FileDescriptor> file;
    uint64_t offset = 0;
    uint64_t checksum = 0;
    std::shared_ptr<const std::string> metadata;
  };

  [[nodiscard]] Location get_location() const;

  const uint64_t size_bytes_;
  mutable Mutex mutex_;
  Location location_ ABSL_GUARDED_BY(mutex_);
  mutable std::weak_ptr<const std::string> loaded_data_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace epochfs::client
