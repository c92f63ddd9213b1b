#pragma once

#include <sys/stat.h>

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>

#include "kernel_model/linux/machine.h"

// The system calls on descriptors and mappings (fs/fuse/file.c, fs/open.c and mm/memory.c).
namespace epochfs::kernel_model {

// A struct file, with at most one mapping. That is shared, and writable if the file is.
struct File {
  [[nodiscard]] Inode& get_inode() const { return *handle->inode; }

  DentryPointer dentry;
  HandlePointer handle;
  uint64_t mapping_id = 0;  // 0 if it is not mapped.
};

// `flags` are those of open(2). A file is created with mode 0666.
Result<File> open_file(Machine& machine, std::string_view path, int flags);
// The GETXATTR for the size of the file capabilities.
Result<FuseReply> request_capabilities(Inode& inode);
// The part of close(2) that sends FLUSH. RELEASE follows the destruction of the File.
Result<void> flush_file(const File& file);
Result<void> sync_file(const File& file);
// flock(2), with LOCK_EX or LOCK_UN.
Result<void> lock_file(const File& file, int operation);

Result<struct stat> stat_file(const File& file);
// lseek(2) with SEEK_END.
Result<uint64_t> seek_to_end(const File& file);
Result<void> truncate_file(const File& file, uint64_t size_bytes);

Result<std::string> read_file(const File& file, uint64_t offset, uint64_t size_bytes);
// With O_APPEND, `offset` is ignored. A write that fails may have written a prefix.
Result<void> write_file(const File& file, uint64_t offset, std::string_view data);
// Also sets `written_bytes` to the length of that prefix.
Result<void> write_file(const File& file, uint64_t offset, std::string_view data,
                        uint64_t& written_bytes);

// Fails with ENODEV if the handle allows no shared mapping.
Result<void> map_file(File& file);
// Must precede the destruction of a mapped File.
void unmap_file(File& file);
// Returns the page, which the caller must access before it sleeps. Every error stands for SIGBUS:
// ENXIO if the page is beyond the kernel's size, and otherwise the error of the READ.
Result<PagePointer> access_mapping(const File& file, uint64_t page_index, bool is_store);

}  // namespace epochfs::kernel_model
