#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <optional>
#include <set>
#include <string>
#include <string_view>

#include "base/check.h"
#include "base/result.h"

namespace epochfs::storage {

// The code of every error that reports damaged files, as opposed to a failed system call.
inline constexpr std::errc kDamageErrorCode = std::errc::bad_message;

inline bool is_disk_full(const Error& error) { return error.code == std::errc::no_space_on_device; }

// Repeats `call` after `on_disk_full` while it fails for lack of space. That may be null.
[[nodiscard]] Result<void> retry_while_disk_is_full(const std::function<void()>& on_disk_full,
                                                    const std::function<Result<void>()>& call);

// An open file or directory. Errors name its path.
class File {
 public:
  // `flags` are those of open(2). A new file gets mode 0600.
  [[nodiscard]] static Result<File> open_path(const std::filesystem::path& path, int flags);

  File(File&& other) noexcept;
  File& operator=(File&& other) noexcept;
  ~File();

  [[nodiscard]] Result<uint64_t> get_size() const;
  // The result is shorter than `size_bytes` only at the end of the file.
  [[nodiscard]] Result<std::string> read_range(uint64_t offset, uint64_t size_bytes) const;
  // Fails instead of waiting for the disk, and if the file ends within the range.
  [[nodiscard]] std::optional<std::string> read_resident_range(uint64_t offset,
                                                               uint64_t size_bytes) const;
  [[nodiscard]] Result<void> write_range(uint64_t offset, std::string_view bytes) const;
  [[nodiscard]] Result<void> truncate_to(uint64_t size_bytes) const;
  [[nodiscard]] Result<void> allocate_blocks(uint64_t size_bytes) const;
  [[nodiscard]] Result<void> punch_hole(uint64_t offset, uint64_t size_bytes) const;
  // Waits until the disk has accepted the range. That does not make it durable.
  [[nodiscard]] Result<void> write_back_range(uint64_t offset, uint64_t size_bytes) const;
  // Makes later reads of the synced content come from the disk.
  [[nodiscard]] Result<void> evict_cached_pages() const;
  [[nodiscard]] Result<void> sync_data() const;
  [[nodiscard]] Result<void> sync_data_and_metadata() const;
  // Makes all files of its file system durable.
  [[nodiscard]] Result<void> sync_file_system() const;
  // Does not wait. The lock lasts until the file is closed.
  [[nodiscard]] Result<void> lock_exclusively() const;

 private:
  File(int descriptor, std::filesystem::path path);
  [[nodiscard]] Result<void> check_call(int64_t return_value, std::string_view call) const;

  int descriptor_;
  std::filesystem::path path_;
};

[[nodiscard]] Result<std::string> read_file(const std::filesystem::path& path);
// Fails with kDamageErrorCode if the file has an unreadable sector. See base/unreadable_file.h.
[[nodiscard]] Result<std::string> read_file_with_retries(const std::filesystem::path& path);

struct ReadablePages {
  static constexpr uint64_t kPageBytes = 4096;

  std::string bytes;  // An unreadable page has zeros.
  std::set<uint64_t> unreadable_page_indexes;
};
[[nodiscard]] Result<ReadablePages> read_readable_pages(const std::filesystem::path& path);

// Each of these makes its change durable, including the entry in the parent directory.
[[nodiscard]] Result<void> sync_directory(const std::filesystem::path& path);
[[nodiscard]] Result<void> write_file_durably(const std::filesystem::path& path,
                                              std::string_view content);
// Syncs only the parent of `destination`.
[[nodiscard]] Result<void> rename_durably(const std::filesystem::path& source,
                                          const std::filesystem::path& destination);
// Removes a file or a tree, if it exists.
[[nodiscard]] Result<void> remove_durably(const std::filesystem::path& path);
// Creates the missing components of the absolute `path` with mode 0700.
[[nodiscard]] Result<void> create_directories_durably(const std::filesystem::path& path);

[[nodiscard]] Result<bool> check_existence(const std::filesystem::path& path);

// Returns the value of `result`. Terminates the process on an error, because the content of a file
// is unknown after a failed write or sync.
template <typename T>
T get_or_abort(Result<T> result) {
  CHECK(result.has_value(), "storage failed: {}", result.error().message);
  if constexpr (!std::is_void_v<T>) {
    return std::move(*result);
  }
}

}  // namespace epochfs::storage
