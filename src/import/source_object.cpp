#include "import/source_object.h"

#include <absl/strings/str_split.h>
#include <dirent.h>
#include <fcntl.h>
#include <linux/limits.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <memory>
#include <span>
#include <tuple>
#include <utility>

#include "base/serialization.h"
#include "client/attribute_conversion.h"
#include "client/operation/extended_attributes.h"
#include "model/attribute_namespace.h"
#include "model/limits.h"

namespace epochfs::tree_import {
namespace {

// An O_PATH descriptor has no f*xattr calls, but its link in /proc leads to the object itself.
class AttributeReader {
 public:
  AttributeReader(int descriptor, bool is_path_descriptor)
      : descriptor_(descriptor),
        path_(is_path_descriptor ? fmt::format("/proc/self/fd/{}", descriptor) : "") {}

  [[nodiscard]] ssize_t list_names(std::span<char> buffer) const {
    return path_.empty() ? flistxattr(descriptor_, buffer.data(), buffer.size())
                         : listxattr(path_.c_str(), buffer.data(), buffer.size());
  }

  [[nodiscard]] ssize_t read_value(const std::string& name, std::span<char> buffer) const {
    return path_.empty() ? fgetxattr(descriptor_, name.c_str(), buffer.data(), buffer.size())
                         : getxattr(path_.c_str(), name.c_str(), buffer.data(), buffer.size());
  }

 private:
  int descriptor_;
  std::string path_;
};

Result<void> read_extended_attributes(const AttributeReader& reader, SourceObject& object) {
  // A query of the size allocates nothing in the kernel, and most files have no attribute.
  ssize_t size_bytes = reader.list_names({});
  if (size_bytes == 0 || (size_bytes < 0 && errno == ENOTSUP)) {
    return {};
  }
  thread_local std::string buffer(std::max(XATTR_LIST_MAX, XATTR_SIZE_MAX), '\0');
  size_bytes = reader.list_names(buffer);
  if (size_bytes < 0) {
    return make_system_error("cannot list the extended attributes");
  }
  const std::vector<std::string> names =
      absl::StrSplit(absl::string_view(buffer.data(), size_bytes), '\0', absl::SkipEmpty());
  for (const std::string& name : names) {
    if (!validate_attribute_namespace(name)) {
      object.unsupported_attribute_names.push_back(name);
      continue;
    }
    size_bytes = reader.read_value(name, buffer);
    if (size_bytes < 0) {
      return make_system_error(fmt::format("cannot read extended attribute {:?}", name));
    }
    RETURN_IF_ERROR(client::change_extended_attribute(
        {name, std::string_view(buffer.data(), size_bytes)}, object.access));
  }
  return {};
}

Result<std::string> read_symlink_target(int descriptor) {
  std::string target(kMaxSymlinkTargetBytes + 1, '\0');
  const ssize_t size_bytes = readlinkat(descriptor, "", target.data(), target.size());
  if (size_bytes < 0) {
    return make_system_error("cannot read the symbolic link");
  }
  target.resize(size_bytes);
  return target;
}

Result<std::optional<int64_t>> read_birth_time(int descriptor) {
  struct statx status{};
  if (statx(descriptor, "", AT_EMPTY_PATH, STATX_BTIME, &status) != 0) {
    return make_system_error("cannot examine it");
  }
  if ((status.stx_mask & STATX_BTIME) == 0) {
    return std::nullopt;
  }
  return client::get_time_ns({status.stx_btime.tv_sec, status.stx_btime.tv_nsec});
}

// O_NONBLOCK keeps the call from waiting if the name has become a FIFO.
FileDescriptor open_entry(int directory_descriptor, const std::string& name, bool is_readable) {
  const int flags = O_CLOEXEC | O_NOFOLLOW | (is_readable ? O_NONBLOCK | O_NOCTTY : O_PATH);
  const int descriptor = openat(directory_descriptor, name.c_str(), flags | O_NOATIME);
  return FileDescriptor(descriptor < 0 && errno == EPERM
                            ? openat(directory_descriptor, name.c_str(), flags)
                            : descriptor);
}

// An entry that cannot be examined counts as a regular file, whose opening reports the cause.
mode_t get_entry_type_bits(int directory_descriptor, const dirent& entry) {
  if (entry.d_type != DT_UNKNOWN) {
    return DTTOIF(entry.d_type);
  }
  struct stat attributes{};
  return fstatat(directory_descriptor, entry.d_name, &attributes, AT_SYMLINK_NOFOLLOW) == 0
             ? attributes.st_mode & S_IFMT
             : S_IFREG;
}

Result<void> read_access(int descriptor, bool is_readable, SourceObject& object) {
  const struct stat& attributes = object.attributes;
  proto::Access& access = object.access;
  access.set_type(client::get_file_type(attributes.st_mode));
  access.set_mode(attributes.st_mode & kModeMask);
  access.set_user_id(attributes.st_uid);
  access.set_group_id(attributes.st_gid);
  if (S_ISCHR(attributes.st_mode) || S_ISBLK(attributes.st_mode)) {
    access.set_device_number(attributes.st_rdev);
  } else if (S_ISLNK(attributes.st_mode)) {
    ASSIGN_OR_RETURN(*access.mutable_symlink_target(), read_symlink_target(descriptor));
  }
  RETURN_IF_ERROR(read_extended_attributes({descriptor, !is_readable}, object));
  return {};
}

}  // namespace

Result<std::vector<SourceEntry>> list_source_directory(int directory_descriptor) {
  const std::unique_ptr<DIR, int (*)(DIR*)> stream(fdopendir(dup(directory_descriptor)), closedir);
  if (stream == nullptr) {
    return make_system_error("cannot list the directory");
  }
  std::vector<SourceEntry> entries;
  errno = 0;
  // NOLINTNEXTLINE(concurrency-mt-unsafe): no other thread uses this stream.
  while (const dirent* entry = readdir(stream.get())) {
    if (const std::string_view name = entry->d_name; name != "." && name != "..") {
      entries.push_back(
          {std::string(name), get_entry_type_bits(directory_descriptor, *entry), entry->d_ino});
    }
    errno = 0;
  }
  if (errno != 0) {
    return make_system_error("cannot list the directory");
  }
  std::ranges::sort(entries, {}, &SourceEntry::inode_number);
  return entries;
}

Result<SourceObject> open_source_object(int directory_descriptor, const SourceEntry& entry) {
  const bool is_readable = S_ISREG(entry.type_bits) || S_ISDIR(entry.type_bits);
  SourceObject object{.descriptor = open_entry(directory_descriptor, entry.name, is_readable)};
  const int descriptor = object.descriptor.get();
  const struct stat& attributes = object.attributes;
  if (descriptor < 0 || fstat(descriptor, &object.attributes) != 0) {
    return make_system_error("cannot open it");
  }
  if ((attributes.st_mode & S_IFMT) != entry.type_bits) {
    return make_error(std::errc::resource_unavailable_try_again,
                      "its type changed during the import");
  }
  RETURN_IF_ERROR(read_access(descriptor, is_readable, object));
  if (!S_ISDIR(attributes.st_mode) && attributes.st_nlink > 1) {
    ASSIGN_OR_RETURN(object.birth_time_ns, read_birth_time(descriptor));
  }
  return object;
}

Result<bool> check_source_access(const SourceObject& object) {
  SourceObject current;
  if (fstat(object.descriptor.get(), &current.attributes) != 0) {
    return make_system_error("cannot examine it");
  }
  const auto get_state = [](const struct stat& attributes) {
    return std::tuple(client::get_time_ns(attributes.st_ctim), attributes.st_mode,
                      attributes.st_uid, attributes.st_gid);
  };
  if (get_state(current.attributes) == get_state(object.attributes)) {
    return false;
  }
  RETURN_IF_ERROR(read_access(object.descriptor.get(), /*is_readable=*/true, current));
  if (serialize_message(current.access) != serialize_message(object.access)) {
    return make_error(std::errc::resource_unavailable_try_again,
                      "its permissions or attributes changed during the import");
  }
  return true;
}

Result<SourceObject> open_source_path(std::string_view path, mode_t type_bits) {
  FileDescriptor directory;
  int directory_descriptor = AT_FDCWD;
  while (path.size() >= PATH_MAX) {
    const std::string prefix(path.substr(0, path.rfind('/', PATH_MAX - 2) + 1));
    directory = FileDescriptor(openat(directory_descriptor, prefix.c_str(), O_PATH | O_CLOEXEC));
    if (!directory.is_valid()) {
      return make_system_error("cannot open an ancestor");
    }
    directory_descriptor = directory.get();
    path.remove_prefix(prefix.size());
  }
  return open_source_object(directory_descriptor, {std::string(path), type_bits});
}

// A file of one block has no hole that epochfs could store.
SourceReader::SourceReader(const SourceObject& file, std::string& buffer)
    : descriptor_(file.descriptor.get()),
      size_bytes_(file.attributes.st_size),
      modification_time_ns_(client::get_time_ns(file.attributes.st_mtim)),
      buffer_(buffer),
      extent_end_offset_(size_bytes_ <= kBlockBytes && file.attributes.st_blocks != 0 ? size_bytes_
                                                                                      : 0) {}

Result<SourceReader::Chunk> SourceReader::read_chunk() {
  if (offset_ == extent_end_offset_ && offset_ < size_bytes_) {
    RETURN_IF_ERROR(find_next_extent());
  }
  if (offset_ == size_bytes_) {
    return Chunk{.offset = offset_};
  }
  const ssize_t read_bytes =
      pread(descriptor_, buffer_.data(), std::min(buffer_.size(), extent_end_offset_ - offset_),
            static_cast<off_t>(offset_));
  if (read_bytes < 0) {
    return make_system_error(fmt::format("cannot read at offset={}", offset_));
  }
  if (read_bytes == 0) {
    return make_error(std::errc::resource_unavailable_try_again,
                      "it ends at offset={}, before its size_bytes={}", offset_, size_bytes_);
  }
  const Chunk chunk{offset_, std::string_view(buffer_.data(), read_bytes)};
  offset_ += read_bytes;
  return chunk;
}

Result<void> SourceReader::find_next_extent() {
  const off_t data_offset = lseek(descriptor_, static_cast<off_t>(offset_), SEEK_DATA);
  if (data_offset < 0 && errno == ENXIO) {
    // That is a final hole, or the end of a file that was truncated, and perhaps extended again.
    struct stat attributes{};
    if (fstat(descriptor_, &attributes) != 0) {
      return make_system_error("cannot examine it");
    }
    if (std::cmp_less(attributes.st_size, size_bytes_) ||
        client::get_time_ns(attributes.st_mtim) != modification_time_ns_) {
      return make_error(
          std::errc::resource_unavailable_try_again,
          "it changed during the import, and had no data at offset={}, before its size_bytes={}",
          offset_, size_bytes_);
    }
    offset_ = extent_end_offset_ = size_bytes_;
    return {};
  }
  if (data_offset < 0 && errno == EINVAL) {  // The file system does not report holes.
    extent_end_offset_ = size_bytes_;
    return {};
  }
  const off_t hole_offset = data_offset < 0 ? -1 : lseek(descriptor_, data_offset, SEEK_HOLE);
  if (hole_offset < 0) {
    return make_system_error(fmt::format("cannot find the data after offset={}", offset_));
  }
  offset_ = std::min<uint64_t>(data_offset, size_bytes_);
  extent_end_offset_ = std::min<uint64_t>(hole_offset, size_bytes_);
  return {};
}

}  // namespace epochfs::tree_import
