#include "storage/store_origin.h"

#include <algorithm>
#include <chrono>
#include <filesystem>
#include <system_error>
#include <utility>
#include <vector>

#include "storage/file.h"

namespace epochfs::storage {
namespace {

using Path = std::filesystem::path;

Path get_copy_marker_path(const Path& directory) { return directory.parent_path() / "COPIED"; }
Path get_suspect_marker_path(const Path& directory) { return directory / "SUSPECT"; }

// Release 0.4.0 keeps the bytes of each block that it overwrites, for as long as the store exists.
bool has_overwritten_block(const Path& directory) {
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error), end; !error && entry != end;
       entry.increment(error)) {
    if (entry->path().filename().string().starts_with("damaged-block-")) {
      return true;
    }
  }
  return false;
}

// A replica writes FORMAT after the IDENTITY of its first database, and before any record. Each
// replacement of the store creates another database. A backup may have lost the times of both
// files.
bool is_first_database(rocksdb::DB& database) {
  const Path directory = database.GetName();
  std::error_code identity_error;
  std::error_code format_error;
  const auto identity_time = last_write_time(directory / "IDENTITY", identity_error);
  const auto format_time = last_write_time(directory.parent_path() / "FORMAT", format_error);
  // Times that a backup has truncated to the same second do not show the order.
  if (identity_error || format_error || identity_time > format_time ||
      (identity_time == format_time &&
       format_time == std::chrono::floor<std::chrono::seconds>(format_time))) {
    return false;
  }
  const auto format_seconds =
      std::chrono::system_clock::to_time_t(std::chrono::time_point_cast<std::chrono::seconds>(
          std::chrono::file_clock::to_sys(format_time)));
  std::vector<rocksdb::LiveFileMetaData> tables;
  database.GetLiveFilesMetaData(&tables);
  return std::ranges::all_of(tables, [&](const rocksdb::LiveFileMetaData& table) {
    return std::cmp_greater_equal(table.oldest_ancester_time, format_seconds);
  });
}

}  // namespace

proto::StoreOrigin find_store_origin(rocksdb::DB& database) {
  if (has_overwritten_block(database.GetName())) {
    return proto::STORE_ORIGIN_OLD_REPAIR;
  }
  if (check_existence(get_suspect_marker_path(database.GetName())).value_or(true)) {
    return proto::STORE_ORIGIN_SUSPECT_COPY;
  }
  const bool is_marked = check_existence(get_copy_marker_path(database.GetName())).value_or(true);
  return !is_marked && is_first_database(database) ? proto::STORE_ORIGIN_LOG
                                                   : proto::STORE_ORIGIN_UNKNOWN;
}

Result<void> mark_store_as_copy(const Path& directory) {
  return write_file_durably(get_copy_marker_path(directory), "");
}

Result<void> mark_store_as_suspect_copy(const Path& directory) {
  return write_file_durably(get_suspect_marker_path(directory), "");
}

}  // namespace epochfs::storage
