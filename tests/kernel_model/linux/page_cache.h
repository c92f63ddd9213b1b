#pragma once

#include <cstdint>
#include <string_view>

#include "kernel_model/linux/machine.h"

// The page cache of a regular file (mm/filemap.c, mm/truncate.c and fs/fuse/file.c).
namespace epochfs::kernel_model {

// Of a fill that has failed beside a write whose GETXATTR was withdrawn.
inline constexpr std::string_view kUnannouncedWriteMessage = "a killed write blocks the size";

// The message of the errors of take_write_back_error.
inline constexpr std::string_view kWriteBackErrorMessage = "an earlier write-back has failed";

// Both indexes are inclusive.
struct PageRange {
  uint64_t first_index = 0;
  uint64_t last_index = 0;
};

inline constexpr PageRange kAllPageIndexes{0, UINT64_MAX};

// `end_offset` is exclusive, and greater than `begin_offset`.
[[nodiscard]] inline PageRange get_page_range(uint64_t begin_offset, uint64_t end_offset) {
  return {begin_offset / kPageBytes, (end_offset - 1) / kPageBytes};
}

// Returns false, with the page unlocked, if it was removed from the cache meanwhile.
[[nodiscard]] bool lock_page(Inode& inode, Page& page);
// grab_cache_page_write_begin: returns the page locked, and creates it if it is absent.
[[nodiscard]] PagePointer grab_page(Inode& inode, uint64_t index);
// fuse_readahead: the absent pages below the size stay locked until the reply.
void start_read_ahead(const HandlePointer& handle, uint64_t first_index, uint64_t max_count);
// filemap_get_pages: returns the page unlocked. It was valid and cached at some time in the call.
Result<PagePointer> read_page(const HandlePointer& handle, uint64_t index);

// invalidate_inode_pages2_range: waits for the lock of each page, writes it back and removes it.
void invalidate_pages(Inode& inode, const PageRange& range);
// truncate_pagecache: removes the pages beyond `size_bytes` without writing them back.
void truncate_pages(Inode& inode, uint64_t size_bytes);
// Discards what is cached between the previous size and the `end_offset` of an extension.
void clear_gap(Inode& inode, uint64_t previous_size_bytes, uint64_t end_offset);

// filemap_write_and_wait_range. With temporary pages it returns once the WRITEs are queued.
void write_back_pages(Inode& inode, const PageRange& range);
[[nodiscard]] bool has_write_back(const Inode& inode, const PageRange& range);
// fuse_wait_on_page_writeback.
void wait_for_write_back(Inode& inode, const PageRange& range);
// fuse_set_nowrite and fuse_release_nowrite. The caller holds the lock of the inode.
void block_write_back(Inode& inode);
void unblock_write_back(Inode& inode);
// filemap_check_errors.
Result<void> take_write_back_error(Inode& inode);

[[nodiscard]] Dispatcher make_read(InodeId inode_id, const fuse_file_info& info, uint64_t offset,
                                   uint64_t size_bytes);
[[nodiscard]] Dispatcher make_write(InodeId inode_id, const fuse_file_info& info, uint64_t offset,
                                    std::string data);

}  // namespace epochfs::kernel_model
