#include "storage/retired_files.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <string>

#include "base/probe.h"
#include "storage/file.h"
#include "storage/log_recovery.h"
#include "storage/rocksdb_store.h"

namespace epochfs::storage {
namespace {

using Path = std::filesystem::path;

// The page cache may hold the result of a wrong read.
Result<std::string> read_file_from_disk(const Path& path) {
  RETURN_IF_ERROR(File::open_path(path, O_RDONLY).and_then(&File::evict_cached_pages));
  return read_file(path);
}

// After a crash in between, `path` is missing and the link is still valid.
Result<void> remove_replacement(const Path& path) {
  const Path replaced_path = path.string() + ".replaced";
  RETURN_IF_ERROR(remove_durably(replaced_path));
  ASSIGN_OR_RETURN(const bool exists, check_existence(path));
  if (exists) {
    RETURN_IF_ERROR(rename_durably(path, replaced_path));
  }
  return remove_durably(replaced_path);
}

Result<void> move_files_back(const Path& link_path, const Path& retired_path, const Path& path) {
  PROBE("storage.retired_files_restored");
  spdlog::warn("path={:?} is readable again, and moves back to path={:?}", retired_path.string(),
               path.string());
  RETURN_IF_ERROR(rename_durably(retired_path, path));
  std::error_code error;
  std::filesystem::remove(retired_path.parent_path(), error);  // Unless it has other files.
  return remove_durably(link_path);
}

}  // namespace

Result<void> link_retired_files(const Path& link_path, const Path& target_path) {
  RETURN_IF_ERROR(remove_durably(link_path));
  std::error_code error;
  std::filesystem::create_symlink(target_path.lexically_relative(link_path.parent_path()),
                                  link_path, error);
  if (error) {
    return make_error(static_cast<std::errc>(error.value()), "symlink of path={:?}: {}",
                      link_path.string(), error.message());
  }
  return sync_directory(link_path.parent_path());
}

Result<void> remove_unlinked_logs(const Path& link_path, const Path& directory) {
  std::error_code error;
  const Path linked_name = std::filesystem::read_symlink(link_path, error).filename();
  for (std::filesystem::directory_iterator entry(directory, error), end; !error && entry != end;
       entry.increment(error)) {
    if (entry->path().filename() != linked_name) {
      RETURN_IF_ERROR(remove_durably(entry->path()));
    }
  }
  return {};
}

bool is_retired_log_intact(const Path& link_path) {
  return verify_log(link_path, read_file_from_disk).has_value();
}

bool is_retired_log_corrupt(const Path& link_path) {
  const auto result = verify_log(link_path, read_file_from_disk);
  return !result && result.error().code == kDamageErrorCode;
}

bool is_retired_store_readable(const Path& link_path) {
  return read_file_from_disk(link_path).has_value();
}

Result<void> restore_retired_log(const Path& link_path, const Path& log_path, bool keeps_records) {
  std::error_code error;
  const Path retired_path = std::filesystem::canonical(link_path, error);
  if (error || !is_retired_log_intact(link_path)) {
    return {};
  }
  ASSIGN_OR_RETURN(const bool has_log, check_existence(log_path));
  if (keeps_records && has_log) {
    RETURN_IF_ERROR(append_log_records(log_path, retired_path));
  }
  RETURN_IF_ERROR(remove_replacement(log_path));
  return move_files_back(link_path, retired_path, log_path);
}

Result<void> restore_retired_store(const Path& link_path, const Path& store_path) {
  std::error_code error;
  const Path retired_path = std::filesystem::canonical(link_path, error).parent_path();
  if (error || !is_retired_store_readable(link_path)) {
    return {};
  }
  const Path damage_path = get_damage_path(store_path);
  const Path retired_damage_path = retired_path / damage_path.filename();
  ASSIGN_OR_RETURN(const bool has_damage, check_existence(retired_damage_path));
  RETURN_IF_ERROR(remove_replacement(store_path));
  RETURN_IF_ERROR(remove_durably(damage_path));
  if (has_damage) {
    ASSIGN_OR_RETURN(const std::string record, read_file(retired_damage_path));
    RETURN_IF_ERROR(write_file_durably(damage_path, record));
  }
  RETURN_IF_ERROR(move_files_back(link_path, retired_path, store_path));
  return remove_durably(store_path / damage_path.filename());
}

}  // namespace epochfs::storage
