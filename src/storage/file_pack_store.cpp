#include "storage/file_pack_store.h"

#include <absl/container/btree_set.h>
#include <fcntl.h>
#include <unistd.h>

#include <charconv>
#include <mutex>
#include <utility>

#include "storage/file.h"

namespace epochfs::storage {
namespace {

using Path = std::filesystem::path;

constexpr std::string_view kPackExtension = ".pack";
constexpr std::string_view kUnsyncedExtension = ".new";

bool is_missing(const Result<File>& file) {
  return !file && file.error().code == std::errc::no_such_file_or_directory;
}

class FilePackStore final : public PackStore {
 public:
  explicit FilePackStore(Path directory) : directory_(std::move(directory)) {}

  Result<void> load_pack_ids() {
    std::error_code error;
    for (std::filesystem::directory_iterator entry(directory_, error), end; !error && entry != end;
         entry.increment(error)) {
      const Path& path = entry->path();
      const std::string name = path.stem();
      if (path.extension() == kUnsyncedExtension) {
        RETURN_IF_ERROR(remove_durably(path));
      } else if (uint64_t pack_id = 0;
                 path.extension() == kPackExtension &&
                 std::from_chars(name.data(), name.data() + name.size(), pack_id, 16).ec ==
                     std::errc()) {
        pack_ids_.insert(pack_id);
      }
    }
    if (error) {
      return make_error(std::errc::io_error, "cannot list directory={:?}: {}", directory_.string(),
                        error.message());
    }
    // The previous process may have ended between a rename and its sync.
    return sync_directory(directory_);
  }

  Result<void> write_ranges(uint64_t pack_id, const Ranges& ranges) override {
    Result<File> file = File::open_path(get_path(pack_id), O_WRONLY);
    if (is_missing(file)) {
      file = File::open_path(get_path(pack_id, kUnsyncedExtension), O_WRONLY | O_CREAT | O_TRUNC);
    }
    if (!file) {
      return tl::unexpected(file.error());
    }
    for (const proto::PackRange& range : ranges) {
      RETURN_IF_ERROR(discard_on_error(pack_id, file->write_range(range.offset(), range.data())));
    }
    return {};
  }

  Result<void> sync_pack(uint64_t pack_id) override {
    const Path unsynced_path = get_path(pack_id, kUnsyncedExtension);
    ASSIGN_OR_RETURN(const bool is_new, check_existence(unsynced_path));
    ASSIGN_OR_RETURN(const File file,
                     File::open_path(is_new ? unsynced_path : get_path(pack_id), O_WRONLY));
    RETURN_IF_ERROR(discard_on_error(pack_id, file.sync_data()));
    RETURN_IF_ERROR(is_new ? rename_durably(unsynced_path, get_path(pack_id))
                           : sync_directory(directory_));
    const std::scoped_lock lock(mutex_);
    pack_ids_.insert(pack_id);
    return {};
  }

  Result<std::vector<std::string>> read_ranges(uint64_t pack_id, const Ranges& ranges) override {
    const Result<File> file = File::open_path(get_path(pack_id), O_RDONLY);
    if (!file && !is_missing(file)) {
      return tl::unexpected(file.error());
    }
    std::vector<std::string> results(ranges.size());
    for (int index = 0; file && index < ranges.size(); ++index) {
      results[index] =
          file->read_range(ranges[index].offset(), ranges[index].size_bytes()).value_or("");
    }
    return results;
  }

  Result<void> punch_ranges(uint64_t pack_id, const Ranges& ranges) override {
    const Result<File> file = File::open_path(get_path(pack_id), O_WRONLY);
    if (!file) {
      return is_missing(file) ? Result<void>() : tl::unexpected(file.error());
    }
    // A copy of the data directory may share the file.
    if (std::error_code error; std::filesystem::hard_link_count(get_path(pack_id), error) != 1) {
      return {};
    }
    for (const proto::PackRange& range : ranges) {
      // A full disk can refuse a punch. That must not delay the deletion of other packs.
      std::ignore = file->punch_hole(range.offset(), range.size_bytes());
    }
    return {};
  }

  Result<void> delete_pack(uint64_t pack_id) override {
    const Path path = get_path(pack_id);
    if (::unlink(path.c_str()) < 0 && errno != ENOENT) {
      return make_system_error(fmt::format("unlink of path={:?}", path.string()));
    }
    const std::scoped_lock lock(mutex_);
    pack_ids_.erase(pack_id);
    return {};
  }

  std::vector<uint64_t> list_pack_ids(uint64_t first_pack_id, size_t max_count) override {
    const std::scoped_lock lock(mutex_);
    std::vector<uint64_t> pack_ids;
    for (auto pack_id = pack_ids_.lower_bound(first_pack_id);
         pack_id != pack_ids_.end() && pack_ids.size() < max_count; ++pack_id) {
      pack_ids.push_back(*pack_id);
    }
    return pack_ids;
  }

 private:
  [[nodiscard]] Path get_path(uint64_t pack_id, std::string_view extension = kPackExtension) const {
    return directory_ / fmt::format("{:016x}{}", pack_id, extension);
  }

  // A new pack that cannot be completed must not keep its space.
  [[nodiscard]] Result<void> discard_on_error(uint64_t pack_id, Result<void> result) const {
    if (!result) {
      ::unlink(get_path(pack_id, kUnsyncedExtension).c_str());
    }
    return result;
  }

  const Path directory_;
  std::mutex mutex_;  // Guards `pack_ids_`.
  absl::btree_set<uint64_t> pack_ids_;
};

}  // namespace

Result<std::shared_ptr<PackStore>> open_file_pack_store(const Path& directory) {
  RETURN_IF_ERROR(create_directories_durably(std::filesystem::absolute(directory)));
  auto store = std::make_shared<FilePackStore>(directory);
  RETURN_IF_ERROR(store->load_pack_ids());
  return store;
}

}  // namespace epochfs::storage
