#include "storage/retrying_environment.h"

#include <rocksdb/file_system.h>

#include <string>
#include <utility>

namespace epochfs::storage {
namespace {

using rocksdb::IODebugContext;
using rocksdb::IOOptions;
using rocksdb::IOStatus;

template <typename Call>
IOStatus retry_while_disk_is_full(const std::function<void()>& on_disk_full, Call call) {
  IOStatus status = call();
  for (; status.IsNoSpace(); status = call()) {
    on_disk_full();
  }
  return status;
}

class RetryingFile final : public rocksdb::FSWritableFileOwnerWrapper {
 public:
  RetryingFile(std::unique_ptr<rocksdb::FSWritableFile> file, std::function<void()> on_disk_full)
      : FSWritableFileOwnerWrapper(std::move(file)), on_disk_full_(std::move(on_disk_full)) {}

  // A failed append may have written a prefix, so each attempt names its offset.
  IOStatus Append(const rocksdb::Slice& data, const IOOptions& options,
                  IODebugContext* context) override {
    const uint64_t offset = std::exchange(size_bytes_, size_bytes_ + data.size());
    return retry_while_disk_is_full(
        on_disk_full_, [&] { return target()->PositionedAppend(data, offset, options, context); });
  }

  IOStatus Append(const rocksdb::Slice& data, const IOOptions& options,
                  const rocksdb::DataVerificationInfo& /*verification*/,
                  IODebugContext* context) override {
    return Append(data, options, context);
  }

 private:
  std::function<void()> on_disk_full_;
  uint64_t size_bytes_ = 0;
};

class RetryingFileSystem final : public rocksdb::FileSystemWrapper {
 public:
  explicit RetryingFileSystem(std::function<void()> on_disk_full)
      : FileSystemWrapper(rocksdb::FileSystem::Default()), on_disk_full_(std::move(on_disk_full)) {}

  [[nodiscard]] const char* Name() const override { return "RetryingFileSystem"; }

  IOStatus NewWritableFile(const std::string& path, const rocksdb::FileOptions& options,
                           std::unique_ptr<rocksdb::FSWritableFile>* result,
                           IODebugContext* context) override {
    std::unique_ptr<rocksdb::FSWritableFile> file;
    IOStatus status = retry_while_disk_is_full(
        on_disk_full_, [&] { return target()->NewWritableFile(path, options, &file, context); });
    if (status.ok()) {
      *result = std::make_unique<RetryingFile>(std::move(file), on_disk_full_);
    }
    return status;
  }

  IOStatus RenameFile(const std::string& source, const std::string& destination,
                      const IOOptions& options, IODebugContext* context) override {
    return retry_while_disk_is_full(
        on_disk_full_, [&] { return target()->RenameFile(source, destination, options, context); });
  }

 private:
  std::function<void()> on_disk_full_;
};

}  // namespace

std::shared_ptr<rocksdb::FileSystem> make_retrying_file_system(std::function<void()> on_disk_full) {
  return std::make_shared<RetryingFileSystem>(std::move(on_disk_full));
}

}  // namespace epochfs::storage
