#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <string_view>

#include "storage/file.h"

namespace epochfs::storage {

// Appends to a file past the page cache, with one system call per durable append. It rewrites the
// last partial block each time, from its copy in memory.
class DirectAppender {
 public:
  // The file's content ends at `end_offset`. Fails if its file system has no direct I/O.
  [[nodiscard]] static Result<DirectAppender> open_path(const std::filesystem::path& path,
                                                        uint64_t end_offset);

  // Appends `bytes`, which is not empty, and writes zeros behind them up to at least
  // `padded_end_offset`. After a failure it may be repeated.
  [[nodiscard]] Result<void> append_durably(std::string_view bytes, uint64_t padded_end_offset = 0);
  // Appends `bytes` in memory. The next append_durably writes them.
  void append_lazily(std::string_view bytes) { tail_.append(bytes); }

 private:
  DirectAppender(File file, uint64_t tail_offset, std::string tail);

  File file_;
  uint64_t tail_offset_;  // Aligned.
  std::string tail_;      // The content from there to the end.
};

}  // namespace epochfs::storage
