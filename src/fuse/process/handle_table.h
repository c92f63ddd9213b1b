#pragma once

#include <absl/container/flat_hash_map.h>
#include <sys/types.h>

#include <array>
#include <cstdint>
#include <optional>
#include <vector>

#include "model/identifiers.h"

namespace epochfs::fuse {

enum class FileUse : uint8_t { kRead, kWrite, kExecute };

// `open_flags` are those of an OPEN or CREATE.
[[nodiscard]] FileUse get_file_use(int open_flags);

struct FileHandle {
  InodeId inode_id = 0;
  FileUse use = FileUse::kRead;
  bool is_read_write = false;  // Only such a handle allows a shared writable mapping.
  bool is_write_only = false;  // Such a handle allows no mapping.
  pid_t opener_thread_id = 0;
  uint64_t open_ticks = 0;  // The result of read_boot_ticks.
  // Recorded by the first lock call, or 0. The process is the opener's, or the caller's if that
  // thread had exited.
  pid_t owner_process_id = 0;
  uint64_t locker_cgroup_hash = 0;
  // The owners of its lock calls, until they close it. The owner of an flock or an open file
  // description lock is the handle itself, and stays.
  std::vector<uint64_t> lock_owner_ids;

  [[nodiscard]] bool may_keep_lock_in_mapping() const {
    return !is_write_only && !lock_owner_ids.empty();
  }
};

// The file handles that the kernel holds, and their numbers for each file.
class HandleTable {
 public:
  void add_handle(uint64_t file_handle, const FileHandle& handle);
  // Returns the removed handle, if there was one.
  std::optional<FileHandle> remove_handle(uint64_t file_handle);
  void clear_read_write_flag(uint64_t file_handle) {
    handles_.at(file_handle).is_read_write = false;
  }
  void set_lock_origin(uint64_t file_handle, pid_t owner_process_id, uint64_t cgroup_hash) {
    FileHandle& handle = handles_.at(file_handle);
    handle.owner_process_id = owner_process_id;
    handle.locker_cgroup_hash = cgroup_hash;
  }
  // Both ignore an unknown `file_handle`.
  void add_lock_owner(uint64_t file_handle, uint64_t owner_id);
  void remove_lock_owner(uint64_t file_handle, uint64_t owner_id);

  // The result is null or valid until the next change.
  [[nodiscard]] const FileHandle* find_handle(uint64_t file_handle) const;
  [[nodiscard]] bool has_handle(InodeId inode_id, FileUse use) const;
  [[nodiscard]] uint32_t count_handles(InodeId inode_id) const;
  // Visits every handle of the mount.
  [[nodiscard]] std::vector<uint64_t> list_handles(InodeId inode_id, FileUse use) const;

 private:
  struct Counts {
    std::array<uint32_t, 3> by_use{};

    friend bool operator==(const Counts&, const Counts&) = default;
  };

  void adjust_counts(const FileHandle& handle, int difference);

  absl::flat_hash_map<uint64_t, FileHandle> handles_;
  absl::flat_hash_map<InodeId, Counts> counts_;
};

}  // namespace epochfs::fuse
