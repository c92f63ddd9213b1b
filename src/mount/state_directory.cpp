#include "mount/state_directory.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>
#include <xxhash.h>

#include <algorithm>
#include <chrono>
#include <fstream>
#include <sstream>
#include <thread>

#include "base/whole_file.h"

namespace epochfs::mount {
namespace {

constexpr std::string_view kSessionFileName = "session";
// Names the mount point of the lock's holder, and is empty until that has mounted.
constexpr std::string_view kMountPathFileName = "mount-path";
constexpr std::string_view kFormatName = "epochfs-session";
constexpr uint32_t kFormatVersion = 1;
constexpr Duration kLockRetryInterval = std::chrono::milliseconds(20);

std::string encode_session_id(SessionId session_id) {
  const std::string fields = fmt::format("{} {} {}", kFormatName, kFormatVersion, session_id);
  return fmt::format("{} {:016x}\n", fields, XXH3_64bits(fields.data(), fields.size()));
}

bool has_entry_of_other_user(const std::filesystem::path& path) {
  std::error_code error;
  for (std::filesystem::directory_iterator entry(path, error); entry != end(entry);
       entry.increment(error)) {
    if (struct stat attributes{}; lstat(entry->path().c_str(), &attributes) == 0 &&
                                  attributes.st_uid != 0 && attributes.st_uid != geteuid()) {
      return true;
    }
  }
  return false;
}

Result<void> restrict_to_owner(const FileDescriptor& directory, const std::filesystem::path& path) {
  struct stat attributes{};
  // Changing the mode of a directory such as /tmp would lock out its other users.
  if (fstat(directory.get(), &attributes) == 0 && (attributes.st_mode & S_ISVTX) != 0) {
    return make_error(
        std::errc::invalid_argument,
        "state directory {:?} has the sticky bit of a shared directory; use a subdirectory",
        path.string());
  }
  // Such an entry may be the data directory of a server. The cache and the log are private anyway.
  if (!has_entry_of_other_user(path) && fchmod(directory.get(), S_IRWXU) != 0) {
    return make_system_error(
        fmt::format("cannot set mode 0700 on state directory {:?}", path.string()));
  }
  return {};
}

bool is_locked(const Result<StateDirectory>& state) {
  return !state && state.error().code == std::errc::device_or_resource_busy;
}

std::filesystem::path get_subdirectory_path(const std::filesystem::path& path, int number) {
  return path / fmt::format("remount-{}", number);
}

// Releases up to 0.4.0 record no mount point.
bool may_have_been_mounted_at(const std::filesystem::path& path,
                              const std::filesystem::path& mount_path) {
  const Result<std::string> text = read_whole_file(path / kMountPathFileName);
  return text ? *text == mount_path.string()
              : text.error().code == std::errc::no_such_file_or_directory;
}

// The daemon would wait for its own reply if that path led through its mount.
Result<std::filesystem::path> resolve_state_path(const std::filesystem::path& path,
                                                 const std::filesystem::path& mount_path) {
  std::error_code error;
  std::filesystem::path resolved_path = weakly_canonical(absolute(path, error), error);
  if (error) {
    return make_error(static_cast<std::errc>(error.value()), "cannot open state directory {:?}: {}",
                      path.string(), error.message());
  }
  if (std::ranges::mismatch(mount_path, resolved_path).in1 == mount_path.end()) {
    return make_error(std::errc::invalid_argument,
                      "state directory {:?} must be outside mount point {:?}", path.string(),
                      mount_path.string());
  }
  return resolved_path;
}

}  // namespace

Result<StateDirectory> StateDirectory::open_path(const std::filesystem::path& configured_path,
                                                 const std::filesystem::path& mount_path,
                                                 Duration lock_timeout) {
  ASSIGN_OR_RETURN(const std::filesystem::path path,
                   resolve_state_path(configured_path, mount_path));
  const auto deadline = std::chrono::steady_clock::now() + lock_timeout;
  Result<StateDirectory> state = lock_directory(path);
  while (is_locked(state) && std::chrono::steady_clock::now() < deadline) {
    std::this_thread::sleep_for(kLockRetryInterval);
    state = lock_directory(path);
  }
  std::filesystem::path candidate_path = path;
  for (int number = 1; is_locked(state) && may_have_been_mounted_at(candidate_path, mount_path);
       ++number) {
    spdlog::warn("the daemon of an earlier mount still uses {:?}", candidate_path.string());
    candidate_path = get_subdirectory_path(path, number);
    state = lock_directory(candidate_path);
  }
  if (state) {
    std::ofstream(state->path_ / kMountPathFileName).close();  // A sync would delay it.
    state->top_path_ = candidate_path == path ? state->path_ : state->path_.parent_path();
    state->collect_unused_subdirectories();
  }
  return state;
}

Result<StateDirectory> StateDirectory::lock_directory(const std::filesystem::path& path) {
  std::error_code error;
  std::filesystem::path absolute_path = std::filesystem::absolute(path, error);
  std::filesystem::create_directories(absolute_path, error);
  FileDescriptor lock(open(absolute_path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!lock.is_valid()) {
    return make_system_error(fmt::format("cannot open state directory {:?}", path.string()));
  }
  RETURN_IF_ERROR(restrict_to_owner(lock, path));
  if (flock(lock.get(), LOCK_EX | LOCK_NB) == 0) {
    return StateDirectory(std::move(absolute_path), std::move(lock));
  }
  if (errno != EWOULDBLOCK) {
    return make_system_error(fmt::format("cannot lock state directory {:?}", path.string()));
  }
  return make_error(std::errc::device_or_resource_busy,
                    "state directory {:?} is in use by another mount", path.string());
}

void StateDirectory::collect_unused_subdirectories() const {
  std::error_code error;
  for (int number = 1; exists(get_subdirectory_path(top_path_, number), error); ++number) {
    const Result<StateDirectory> unused = lock_directory(get_subdirectory_path(top_path_, number));
    if (!unused) {
      continue;
    }
    remove_all(unused->get_disk_cache_path(), error);
    if (const SessionId session_id = unused->read_session_id().value_or(0);
        session_id != 0 && read_session_id() == SessionId{0} && write_session_id(session_id)) {
      remove(unused->path_ / kSessionFileName, error);
    }
  }
}

void StateDirectory::record_mount_path(const std::filesystem::path& mount_path) const {
  if (const Result<void> result = replace_file(path_ / kMountPathFileName, mount_path.string());
      !result) {
    spdlog::warn("cannot record the mount point: {}", result.error().message);
  }
}

Result<SessionId> StateDirectory::read_session_id() const {
  const std::filesystem::path path = path_ / kSessionFileName;
  if (std::error_code error; !std::filesystem::exists(path, error) && !error) {
    return 0;
  }
  ASSIGN_OR_RETURN(const std::string text, read_whole_file(path));
  std::string format_name;
  uint32_t version = kFormatVersion;
  SessionId session_id = 0;
  std::istringstream(text) >> format_name >> version >> session_id;
  if (format_name == kFormatName && version != kFormatVersion) {
    return make_error(std::errc::not_supported, "{:?} has format version {}; expected {}",
                      path.string(), version, kFormatVersion);
  }
  if (text != encode_session_id(session_id)) {
    return make_error(
        std::errc::bad_message,
        "{:?} is damaged; delete it to mount without a report on the previous session",
        path.string());
  }
  return session_id;
}

Result<void> StateDirectory::write_session_id(SessionId session_id) const {
  return replace_file(path_ / kSessionFileName, encode_session_id(session_id));
}

}  // namespace epochfs::mount
