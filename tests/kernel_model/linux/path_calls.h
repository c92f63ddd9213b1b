#pragma once

#include <sys/stat.h>

#include <string_view>
#include <vector>

#include "kernel_model/linux/machine.h"

// The system calls that take a path (fs/namei.c, fs/open.c, fs/fuse/dir.c and fs/fuse/readdir.c).
// Paths are relative to the root of the mount.
namespace epochfs::kernel_model {

Result<struct stat> stat_path(Machine& machine, std::string_view path);
// access(2). Returns the inode that was checked.
Result<InodeId> check_access(Machine& machine, std::string_view path, int mask);
// Returns the inode that was changed.
Result<void> set_current_times(Machine& machine, std::string_view path);
Result<InodeId> change_mode(Machine& machine, std::string_view path, mode_t mode);

// The mode is 0777.
Result<InodeId> make_directory(Machine& machine, std::string_view path);
Result<InodeId> link_file(Machine& machine, std::string_view source_path,
                          std::string_view target_path);
// unlink(2) or rmdir(2).
Result<void> remove_entry(Machine& machine, std::string_view path, bool is_directory);
// `flags` are those of renameat2(2).
Result<void> rename_entry(Machine& machine, std::string_view source_path,
                          std::string_view target_path, unsigned flags);
// The same without the restart after ESTALE.
Result<void> attempt_rename(Machine& machine, std::string_view source_path,
                            std::string_view target_path, unsigned flags, bool is_forced);

// Opens the directory and calls getdents64 until it returns nothing.
Result<std::vector<ListedEntry>> list_directory(Machine& machine, std::string_view path);

}  // namespace epochfs::kernel_model
