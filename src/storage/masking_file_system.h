#pragma once

#include <rocksdb/file_system.h>

#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "storage/table_format.h"

namespace epochfs::storage {

// The keys are file names without a directory. The blocks of each are in ascending order.
using BlocksByTable = std::map<std::string, std::vector<BlockHandle>>;

// The file system through which RocksDB reads one store. Thread-safe.
//
// A damaged data block would fail every compaction and every scan near it, and RocksDB has no call
// that drops one. A masked block therefore reads as an empty one. Its file does not change.
class MaskingFileSystem final : public rocksdb::FileSystemWrapper {
 public:
  using FileSystemWrapper::FileSystemWrapper;

  // Applies to the open files too. encode_empty_block must accept the size of each block.
  void set_masked_blocks(BlocksByTable blocks);

  [[nodiscard]] const char* Name() const override { return "MaskingFileSystem"; }
  // Refuses a table with damaged properties, which RocksDB parses before it verifies them.
  rocksdb::IOStatus NewRandomAccessFile(const std::string& path,
                                        const rocksdb::FileOptions& options,
                                        std::unique_ptr<rocksdb::FSRandomAccessFile>* result,
                                        rocksdb::IODebugContext* context) override;

 private:
  class MaskedFile;

  [[nodiscard]] std::vector<BlockHandle> list_masked_blocks(const std::string& name) const;

  std::atomic<bool> has_masked_blocks_ = false;
  mutable std::mutex mutex_;  // Guards `masked_blocks_`.
  BlocksByTable masked_blocks_;
};

}  // namespace epochfs::storage
