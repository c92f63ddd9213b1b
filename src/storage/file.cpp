#include "storage/file.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <utility>

#include "base/unreadable_file.h"

namespace epochfs::storage {
namespace {

tl::unexpected<Error> make_path_error(int error_number, std::string_view call,
                                      const std::filesystem::path& path) {
  return make_error(static_cast<std::errc>(error_number), "{} of path={:?}: {}", call,
                    path.string(), std::generic_category().message(error_number));
}

}  // namespace

Result<File> File::open_path(const std::filesystem::path& path, int flags) {
  const int descriptor = ::open(path.c_str(), flags | O_CLOEXEC, S_IRUSR | S_IWUSR);
  if (descriptor < 0) {
    return make_path_error(errno, "open", path);
  }
  return File(descriptor, path);
}

File::File(int descriptor, std::filesystem::path path)
    : descriptor_(descriptor), path_(std::move(path)) {}

File::File(File&& other) noexcept
    : descriptor_(std::exchange(other.descriptor_, -1)), path_(std::move(other.path_)) {}

File& File::operator=(File&& other) noexcept {
  std::swap(descriptor_, other.descriptor_);
  std::swap(path_, other.path_);
  return *this;
}

File::~File() {
  if (descriptor_ >= 0) {
    ::close(descriptor_);
  }
}

Result<uint64_t> File::get_size() const {
  struct stat status{};
  RETURN_IF_ERROR(check_call(::fstat(descriptor_, &status), "fstat"));
  return static_cast<uint64_t>(status.st_size);
}

Result<std::string> File::read_range(uint64_t offset, uint64_t size_bytes) const {
  std::string bytes(size_bytes, '\0');
  uint64_t read_bytes = 0;
  while (read_bytes < size_bytes) {
    const ssize_t count =
        TEMP_FAILURE_RETRY(::pread(descriptor_, bytes.data() + read_bytes, size_bytes - read_bytes,
                                   static_cast<off_t>(offset + read_bytes)));
    RETURN_IF_ERROR(check_call(count, "pread"));
    if (count == 0) {
      break;
    }
    read_bytes += count;
  }
  bytes.resize(read_bytes);
  return bytes;
}

std::optional<std::string> File::read_resident_range(uint64_t offset, uint64_t size_bytes) const {
  std::string bytes(size_bytes, '\0');
  const iovec buffer{bytes.data(), bytes.size()};
  if (preadv2(descriptor_, &buffer, 1, static_cast<off_t>(offset), RWF_NOWAIT) !=
      std::ssize(bytes)) {
    return std::nullopt;
  }
  return bytes;
}

Result<void> File::write_range(uint64_t offset, std::string_view bytes) const {
  while (!bytes.empty()) {
    const ssize_t count = TEMP_FAILURE_RETRY(
        ::pwrite(descriptor_, bytes.data(), bytes.size(), static_cast<off_t>(offset)));
    RETURN_IF_ERROR(check_call(count, "pwrite"));
    bytes.remove_prefix(count);
    offset += count;
  }
  return {};
}

Result<void> File::truncate_to(uint64_t size_bytes) const {
  return check_call(::ftruncate(descriptor_, static_cast<off_t>(size_bytes)), "ftruncate");
}

Result<void> File::allocate_blocks(uint64_t size_bytes) const {
  return check_call(::fallocate(descriptor_, 0, 0, static_cast<off_t>(size_bytes)), "fallocate");
}

Result<void> File::punch_hole(uint64_t offset, uint64_t size_bytes) const {
  return check_call(::fallocate(descriptor_, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE,
                                static_cast<off_t>(offset), static_cast<off_t>(size_bytes)),
                    "fallocate");
}

Result<void> File::write_back_range(uint64_t offset, uint64_t size_bytes) const {
  return check_call(
      ::sync_file_range(descriptor_, static_cast<off_t>(offset), static_cast<off_t>(size_bytes),
                        SYNC_FILE_RANGE_WRITE_AND_WAIT),
      "sync_file_range");
}

Result<void> File::evict_cached_pages() const {
  const int error_number = ::posix_fadvise(descriptor_, 0, 0, POSIX_FADV_DONTNEED);
  return error_number == 0 ? Result<void>() : make_path_error(error_number, "fadvise", path_);
}

Result<void> File::sync_data() const { return check_call(::fdatasync(descriptor_), "fdatasync"); }

Result<void> File::sync_data_and_metadata() const {
  return check_call(::fsync(descriptor_), "fsync");
}

Result<void> File::sync_file_system() const { return check_call(::syncfs(descriptor_), "syncfs"); }

Result<void> File::lock_exclusively() const {
  return check_call(::flock(descriptor_, LOCK_EX | LOCK_NB), "flock");
}

Result<void> File::check_call(int64_t return_value, std::string_view call) const {
  if (return_value < 0) {
    return make_path_error(errno, call, path_);
  }
  return {};
}

Result<std::string> read_file(const std::filesystem::path& path) {
  ASSIGN_OR_RETURN(const File file, File::open_path(path, O_RDONLY));
  ASSIGN_OR_RETURN(const uint64_t size_bytes, file.get_size());
  return file.read_range(0, size_bytes);
}

Result<std::string> read_file_with_retries(const std::filesystem::path& path) {
  return read_with_retries(path, read_file);
}

Result<ReadablePages> read_readable_pages(const std::filesystem::path& path) {
  ASSIGN_OR_RETURN(const File file, File::open_path(path, O_RDONLY));
  ASSIGN_OR_RETURN(const uint64_t size_bytes, file.get_size());
  ReadablePages content;
  for (uint64_t offset = 0; offset < size_bytes; offset += ReadablePages::kPageBytes) {
    const Result<std::string> page = file.read_range(offset, ReadablePages::kPageBytes);
    if (page) {
      content.bytes += *page;
    } else if (page.error().code == std::errc::io_error) {
      content.unreadable_page_indexes.insert(offset / ReadablePages::kPageBytes);
      content.bytes.resize(std::min(offset + ReadablePages::kPageBytes, size_bytes));
    } else {
      return tl::unexpected(page.error());
    }
  }
  return content;
}

Result<void> sync_directory(const std::filesystem::path& path) {
  ASSIGN_OR_RETURN(const File directory, File::open_path(path, O_RDONLY | O_DIRECTORY));
  return directory.sync_data_and_metadata();
}

Result<void> write_file_durably(const std::filesystem::path& path, std::string_view content) {
  ASSIGN_OR_RETURN(const File file, File::open_path(path, O_WRONLY | O_CREAT | O_TRUNC));
  RETURN_IF_ERROR(file.write_range(0, content));
  RETURN_IF_ERROR(file.sync_data());
  return sync_directory(path.parent_path());
}

Result<void> rename_durably(const std::filesystem::path& source,
                            const std::filesystem::path& destination) {
  if (::rename(source.c_str(), destination.c_str()) < 0) {
    return make_path_error(errno, "rename", source);
  }
  return sync_directory(destination.parent_path());
}

Result<void> retry_while_disk_is_full(const std::function<void()>& on_disk_full,
                                      const std::function<Result<void>()>& call) {
  Result<void> result = call();
  for (; !result && is_disk_full(result.error()) && on_disk_full; result = call()) {
    on_disk_full();
  }
  return result;
}

Result<void> remove_durably(const std::filesystem::path& path) {
  std::error_code error;
  std::filesystem::remove_all(path, error);
  if (error) {
    return make_path_error(error.value(), "removal", path);
  }
  return sync_directory(path.parent_path());
}

Result<void> create_directories_durably(const std::filesystem::path& path) {
  std::filesystem::path prefix;
  for (const std::filesystem::path& component : path) {
    prefix /= component;
    if (::mkdir(prefix.c_str(), S_IRWXU) == 0) {
      RETURN_IF_ERROR(sync_directory(prefix.parent_path()));
    } else if (errno != EEXIST) {
      return make_path_error(errno, "mkdir", prefix);
    }
  }
  return {};
}

Result<bool> check_existence(const std::filesystem::path& path) {
  std::error_code error;
  const bool exists = std::filesystem::exists(path, error);
  if (error) {
    return make_path_error(error.value(), "stat", path);
  }
  return exists;
}

}  // namespace epochfs::storage
