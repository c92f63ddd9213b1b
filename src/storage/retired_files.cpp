#include "storage/retired_files.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>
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

Path get_log_link_path(const Path& first_link_path, size_t index) {
  return index == 0 ? first_link_path : Path(fmt::format("{}-{}", first_link_path.string(), index));
}

// Removes the last link first, so that the indexes stay consecutive.
Result<void> truncate_log_links(std::vector<Path>& link_paths, size_t link_count) {
  for (; link_paths.size() > link_count; link_paths.pop_back()) {
    RETURN_IF_ERROR(remove_durably(link_paths.back()));
  }
  return {};
}

struct AwaitedLog {
  size_t link_count = 0;  // Up to and including its own link. 0 if no log is awaited.
  bool is_intact = false;
};

AwaitedLog find_last_awaited_log(const std::vector<Path>& link_paths) {
  for (size_t link_count = link_paths.size(); link_count > 0; --link_count) {
    if (const Path& link_path = link_paths[link_count - 1]; has_target(link_path)) {
      const auto result = verify_log(link_path, read_file_from_disk);
      if (result || result.error().code != kDamageErrorCode) {
        return {link_count, result.has_value()};
      }
    }
  }
  return {};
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

Result<void> append_log_link(const Path& first_link_path, const Path& target_path) {
  ASSIGN_OR_RETURN(const std::vector<Path> link_paths, list_log_links(first_link_path));
  return link_retired_files(get_log_link_path(first_link_path, link_paths.size()), target_path);
}

Result<std::vector<Path>> list_log_links(const Path& first_link_path) {
  for (std::vector<Path> link_paths;;) {
    Path link_path = get_log_link_path(first_link_path, link_paths.size());
    std::error_code error;
    if (symlink_status(link_path, error).type() == std::filesystem::file_type::not_found) {
      return link_paths;
    }
    if (error) {
      return make_error(static_cast<std::errc>(error.value()), "lstat of path={:?}: {}",
                        link_path.string(), error.message());
    }
    link_paths.push_back(std::move(link_path));
  }
}

bool has_target(const Path& link_path) { return check_existence(link_path).value_or(true); }

Result<void> remove_corrupt_logs(const Path& first_link_path, const Path& directory) {
  ASSIGN_OR_RETURN(std::vector<Path> link_paths, list_log_links(first_link_path));
  if (link_paths.empty()) {
    return {};
  }
  const size_t min_link_count = has_target(first_link_path) ? 1 : 0;
  RETURN_IF_ERROR(truncate_log_links(
      link_paths, std::max(find_last_awaited_log(link_paths).link_count, min_link_count)));
  std::set<Path> linked_names;
  std::error_code error;
  for (const Path& link_path : link_paths) {
    linked_names.insert(std::filesystem::read_symlink(link_path, error).filename());
    if (error) {
      return {};
    }
  }
  for (std::filesystem::directory_iterator entry(directory, error), end; !error && entry != end;
       entry.increment(error)) {
    if (!linked_names.contains(entry->path().filename())) {
      RETURN_IF_ERROR(remove_durably(entry->path()));
    }
  }
  return {};
}

bool can_restore_retired_log(const Path& first_link_path) {
  const Result<std::vector<Path>> link_paths = list_log_links(first_link_path);
  return link_paths && find_last_awaited_log(*link_paths).is_intact;
}

bool is_retired_store_readable(const Path& link_path) {
  return read_file_from_disk(link_path).has_value();
}

Result<void> restore_retired_logs(const Path& first_link_path, const Path& log_path,
                                  bool keeps_records) {
  ASSIGN_OR_RETURN(std::vector<Path> link_paths, list_log_links(first_link_path));
  for (AwaitedLog log = find_last_awaited_log(link_paths); log.is_intact;
       log = find_last_awaited_log(link_paths)) {
    // The records of a later log must not precede those of this one.
    RETURN_IF_ERROR(truncate_log_links(link_paths, log.link_count));
    std::error_code error;
    const Path retired_path = std::filesystem::canonical(link_paths.back(), error);
    if (error) {
      break;
    }
    ASSIGN_OR_RETURN(const bool has_log, check_existence(log_path));
    if (keeps_records && has_log) {
      RETURN_IF_ERROR(append_log_records(log_path, retired_path));
    }
    RETURN_IF_ERROR(remove_replacement(log_path));
    RETURN_IF_ERROR(move_files_back(link_paths.back(), retired_path, log_path));
    link_paths.pop_back();
  }
  return {};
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
