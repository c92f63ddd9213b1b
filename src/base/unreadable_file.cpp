#include "base/unreadable_file.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <chrono>
#include <thread>

#include "base/file_descriptor.h"
#include "base/units.h"
#include "base/whole_file.h"

namespace epochfs {
namespace {

constexpr int kRetryCount = 4;
constexpr std::chrono::milliseconds kRetryDelay(500);

bool can_read_new_file(const std::filesystem::path& directory, FileReader read_file) {
  const std::filesystem::path path = directory / "read-probe";
  if (!replace_file(path, std::string(4 * kKiB, 'p'))) {
    return false;
  }
  const FileDescriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  const bool is_readable =
      ::posix_fadvise(file.get(), 0, 0, POSIX_FADV_DONTNEED) == 0 && read_file(path);
  ::unlink(path.c_str());
  return is_readable;
}

}  // namespace

Result<std::string> read_with_retries(const std::filesystem::path& path, FileReader read_file) {
  for (int retry_count = 0;; ++retry_count) {
    Result<std::string> content = read_file(path);
    if (content || content.error().code != std::errc::io_error) {
      return content;
    }
    if (retry_count == kRetryCount) {
      return can_read_new_file(path.parent_path(), read_file)
                 ? make_error(std::errc::bad_message, "{}", content.error().message)
                 : content;
    }
    std::this_thread::sleep_for(kRetryDelay);
  }
}

Result<std::string> read_checksummed_file(const std::filesystem::path& path) {
  Result<std::string> content = read_with_retries(path, read_whole_file);
  if (!content && content.error().code == std::errc::bad_message) {
    spdlog::error("{}", content.error().message);
    return std::string();
  }
  return content;
}

}  // namespace epochfs
