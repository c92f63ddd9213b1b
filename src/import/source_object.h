#pragma once

#include <sys/stat.h>

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/file_descriptor.h"
#include "base/result.h"
#include "proto/model.pb.h"

// Reads the tree that is imported. Every access is relative to an open directory and follows no
// symbolic link, so a user who changes the source cannot redirect it. Errors name no path.

namespace epochfs::tree_import {

struct SourceEntry {
  std::string name;
  mode_t type_bits = 0;  // The S_IFMT bits at the time of the listing.
  ino_t inode_number = 0;
};

struct SourceObject {
  struct stat attributes{};
  // Only for a file with several names, and if its file system reports it.
  std::optional<int64_t> birth_time_ns;
  FileDescriptor descriptor;  // Open for reading, for a regular file or a directory.
  // Without parents, and without the extended attributes that epochfs cannot store.
  proto::Access access;
  std::vector<std::string> unsupported_attribute_names;
};

// Omits "." and "..". The order is by inode number, which is the order on most disks.
[[nodiscard]] Result<std::vector<SourceEntry>> list_source_directory(int directory_descriptor);

[[nodiscard]] Result<SourceObject> open_source_object(int directory_descriptor,
                                                      const SourceEntry& entry);

// Returns whether `object` has changed since it was opened. Fails if its owner, mode or extended
// attributes have.
[[nodiscard]] Result<bool> check_source_access(const SourceObject& object);

// Opens an object again, by a path of any length. This follows symbolic links among its ancestors,
// so the caller must compare the result with what it has opened before.
[[nodiscard]] Result<SourceObject> open_source_path(std::string_view path, mode_t type_bits);

// Reads the data of a regular file in order, up to the size that it had when it was opened.
class SourceReader {
 public:
  struct Chunk {
    uint64_t offset = 0;
    std::string_view data;  // Points into the buffer. Empty at the end of the file.
  };

  // Both arguments must outlive the reader. The size of `buffer` limits that of a chunk.
  SourceReader(const SourceObject& file, std::string& buffer);

  // Skips holes. Fails if the file has shrunk.
  [[nodiscard]] Result<Chunk> read_chunk();

 private:
  [[nodiscard]] Result<void> find_next_extent();

  int descriptor_;
  uint64_t size_bytes_;
  int64_t modification_time_ns_;
  std::string& buffer_;
  uint64_t offset_ = 0;
  uint64_t extent_end_offset_;
};

}  // namespace epochfs::tree_import
