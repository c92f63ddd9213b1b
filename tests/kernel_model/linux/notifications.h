#pragma once

#include <optional>
#include <string>

#include "kernel_model/linux/machine.h"
#include "kernel_model/linux/page_cache.h"

// What the kernel does when the daemon writes a notification.
namespace epochfs::kernel_model {

// fuse_reverse_inval_inode. Returns false if the inode is not instantiated. Never sleeps without
// `pages`.
bool notify_inode(Machine& machine, InodeId inode_id, const std::optional<PageRange>& pages);
// fuse_reverse_inval_entry: waits for the exclusive lock of the directory.
void notify_entry(Machine& machine, InodeId parent_id, const std::string& name,
                  bool is_expire_only);
// fuse_try_prune_one_inode.
void notify_prune(Machine& machine, InodeId inode_id);
// fuse_notify_store, for one byte before `size_bytes` whose copy fails. It can add an invalid page.
void notify_size(Machine& machine, InodeId inode_id, uint64_t size_bytes);
// fuse_retrieve, for a range within one page.
std::string notify_retrieve(Machine& machine, InodeId inode_id, const ByteRange& range);

}  // namespace epochfs::kernel_model
