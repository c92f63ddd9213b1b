#include "storage/masking_file_system.h"

#include <algorithm>
#include <filesystem>
#include <span>
#include <utility>

namespace epochfs::storage {

using rocksdb::IODebugContext;
using rocksdb::IOOptions;
using rocksdb::IOStatus;

class MaskingFileSystem::MaskedFile final : public rocksdb::FSRandomAccessFileOwnerWrapper {
 public:
  MaskedFile(std::unique_ptr<rocksdb::FSRandomAccessFile> file, std::string name,
             const MaskingFileSystem& file_system)
      : FSRandomAccessFileOwnerWrapper(std::move(file)),
        name_(std::move(name)),
        file_system_(file_system) {}

  // Does not read a masked block from the disk, because its sectors may be unreadable.
  IOStatus Read(uint64_t offset, size_t size_bytes, const IOOptions& options,
                rocksdb::Slice* result, char* scratch, IODebugContext* context) const override {
    const uint64_t end = offset + size_bytes;
    uint64_t position = offset;
    IOStatus status;
    const auto read_up_to = [&](uint64_t limit) {
      if (position < limit) {
        rocksdb::Slice part;
        status = target()->Read(position, limit - position, options, &part,
                                scratch + (position - offset), context);
        position += part.size();
      }
      return status.ok() && position >= limit;
    };
    bool is_complete = true;
    for (const BlockHandle& block : file_system_.list_masked_blocks(name_)) {
      const uint64_t block_end = std::min(block.offset + block.size_bytes + kTrailerBytes, end);
      if (!is_complete || block.offset >= end || block_end <= position) {
        continue;
      }
      if (is_complete = read_up_to(block.offset); is_complete) {
        position +=
            encode_empty_block(block.size_bytes)
                .value_or(std::string())
                .copy(scratch + (position - offset), block_end - position, position - block.offset);
      }
    }
    if (is_complete) {
      read_up_to(end);
    }
    *result = {scratch, position - offset};
    return status;
  }

  IOStatus MultiRead(rocksdb::FSReadRequest* requests, size_t request_count,
                     const IOOptions& options, IODebugContext* context) override {
    for (rocksdb::FSReadRequest& request : std::span(requests, request_count)) {
      request.status =
          Read(request.offset, request.len, options, &request.result, request.scratch, context);
    }
    return IOStatus::OK();
  }

 private:
  const std::string name_;
  const MaskingFileSystem& file_system_;
};

void MaskingFileSystem::set_masked_blocks(BlocksByTable blocks) {
  const std::scoped_lock lock(mutex_);
  masked_blocks_ = std::move(blocks);
  has_masked_blocks_ = !masked_blocks_.empty();
}

IOStatus MaskingFileSystem::NewRandomAccessFile(
    const std::string& path, const rocksdb::FileOptions& options,
    std::unique_ptr<rocksdb::FSRandomAccessFile>* result, IODebugContext* context) {
  IOStatus status = target()->NewRandomAccessFile(path, options, result, context);
  if (!status.ok() || !path.ends_with(".sst")) {
    return status;
  }
  // RocksDB's own reads report any other error.
  if (const Result<TableFile> table = TableFile::open_path(path);
      !table && table.error().code == kDamageErrorCode) {
    result->reset();
    return IOStatus::Corruption(path, table.error().message);
  }
  *result = std::make_unique<MaskedFile>(std::move(*result), std::filesystem::path(path).filename(),
                                         *this);
  return status;
}

std::vector<BlockHandle> MaskingFileSystem::list_masked_blocks(const std::string& name) const {
  if (!has_masked_blocks_) {
    return {};
  }
  const std::scoped_lock lock(mutex_);
  const auto blocks = masked_blocks_.find(name);
  return blocks == masked_blocks_.end() ? std::vector<BlockHandle>() : blocks->second;
}

}  // namespace epochfs::storage
