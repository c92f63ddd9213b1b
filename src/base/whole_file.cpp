#include "base/whole_file.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <climits>
#include <cstdio>
#include <cstdlib>

#include "base/file_descriptor.h"

namespace epochfs {
namespace {

// Returns false, with errno set, on failure.
bool write_and_sync(const FileDescriptor& file, std::string_view contents) {
  while (!contents.empty()) {
    const ssize_t size_bytes = ::write(file.get(), contents.data(), contents.size());
    if (size_bytes < 0) {
      return false;
    }
    contents.remove_prefix(size_bytes);
  }
  return ::fsync(file.get()) == 0;
}

// Writes a temporary file, and gives it the name `path` with `assign_name`.
Result<void> publish_file(const std::filesystem::path& path, std::string_view contents, mode_t mode,
                          int (*assign_name)(const char*, const char*), uid_t user_id = -1,
                          gid_t group_id = -1) {
  const std::string context = fmt::format("cannot create {:?}", path.string());
  const std::filesystem::path directory_path = path.has_parent_path() ? path.parent_path() : ".";
  const FileDescriptor directory(::open(directory_path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!directory.is_valid()) {
    return make_system_error(context);
  }
  std::string temporary_path = path.string() + ".XXXXXX";
  const FileDescriptor file(::mkostemp(temporary_path.data(), O_CLOEXEC));
  if (!file.is_valid()) {
    return make_system_error(context);
  }
  Result<void> result;
  if (::fchown(file.get(), user_id, group_id) != 0 || ::fchmod(file.get(), mode) != 0 ||
      !write_and_sync(file, contents) || assign_name(temporary_path.c_str(), path.c_str()) != 0 ||
      ::fsync(directory.get()) != 0) {
    result = make_system_error(context);
  }
  ::unlink(temporary_path.c_str());
  return result;
}

}  // namespace

Result<std::string> read_whole_file(const std::filesystem::path& path) {
  const std::string context = fmt::format("cannot read {:?}", path.string());
  const FileDescriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file.is_valid()) {
    return make_system_error(context);
  }
  std::string contents;
  std::array<char, 4096> buffer{};
  while (const ssize_t size_bytes = ::read(file.get(), buffer.data(), buffer.size())) {
    if (size_bytes < 0) {
      return make_system_error(context);
    }
    contents.append(buffer.data(), size_bytes);
  }
  return contents;
}

Result<void> create_private_file(const std::filesystem::path& path, std::string_view contents) {
  return publish_file(path, contents, S_IRUSR | S_IWUSR, ::link);
}

Result<void> replace_file(const std::filesystem::path& path, std::string_view contents) {
  return publish_file(path, contents, S_IRUSR | S_IWUSR | S_IRGRP | S_IROTH, ::rename);
}

Result<void> rewrite_file(const std::filesystem::path& path, std::string_view contents) {
  std::array<char, PATH_MAX> target_path{};
  struct stat status{};
  if (::realpath(path.c_str(), target_path.data()) == nullptr ||
      ::stat(target_path.data(), &status) != 0) {
    return make_system_error(fmt::format("cannot rewrite {:?}", path.string()));
  }
  return publish_file(target_path.data(), contents, status.st_mode & ACCESSPERMS, ::rename,
                      status.st_uid, status.st_gid);
}

}  // namespace epochfs
