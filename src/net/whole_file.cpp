#include "net/whole_file.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <unistd.h>

#include <array>
#include <cstdlib>

namespace epochfs {

Result<std::string> read_whole_file(const std::filesystem::path& path) {
  const std::string context = fmt::format("cannot read {:?}", path.string());
  const int descriptor = ::open(path.c_str(), O_RDONLY | O_CLOEXEC);
  if (descriptor < 0) {
    return make_system_error(context);
  }
  const absl::Cleanup close_file = [descriptor] { ::close(descriptor); };
  std::string contents;
  std::array<char, 4096> buffer{};
  while (const ssize_t size_bytes = ::read(descriptor, buffer.data(), buffer.size())) {
    if (size_bytes < 0) {
      return make_system_error(context);
    }
    contents.append(buffer.data(), size_bytes);
  }
  return contents;
}

Result<void> create_private_file(const std::filesystem::path& path, std::string_view contents) {
  const std::string context = fmt::format("cannot create {:?}", path.string());
  std::string temporary_path = path.string() + ".XXXXXX";
  const int descriptor = ::mkostemp(temporary_path.data(), O_CLOEXEC);
  if (descriptor < 0) {
    return make_system_error(context);
  }
  const absl::Cleanup remove_temporary_file = [&] {
    ::close(descriptor);
    ::unlink(temporary_path.c_str());
  };
  while (!contents.empty()) {
    const ssize_t size_bytes = ::write(descriptor, contents.data(), contents.size());
    if (size_bytes < 0) {
      return make_system_error(context);
    }
    contents.remove_prefix(size_bytes);
  }
  if (::fsync(descriptor) != 0 || ::link(temporary_path.c_str(), path.c_str()) != 0) {
    return make_system_error(context);
  }
  const int directory = ::open(absolute(path).parent_path().c_str(), O_RDONLY | O_CLOEXEC);
  if (directory < 0) {
    return make_system_error(context);
  }
  const absl::Cleanup close_directory = [directory] { ::close(directory); };
  if (::fsync(directory) != 0) {
    return make_system_error(context);
  }
  return {};
}

}  // namespace epochfs
