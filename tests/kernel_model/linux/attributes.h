#pragma once

#include <sys/stat.h>

#include <cstdint>

#include "kernel_model/linux/machine.h"

// The inode cache and its attributes (fs/fuse/inode.c and fs/fuse/dir.c).
namespace epochfs::kernel_model {

// fuse_ilookup. Returns nullptr if the inode is not instantiated.
[[nodiscard]] InodePointer find_inode(Machine& machine, InodeId inode_id);
// fuse_iget: counts the lookup and calls apply_attributes.
InodePointer instantiate_inode(Machine& machine, const fuse_entry_param& entry,
                               uint64_t request_version);
// fuse_queue_forget.
void send_forget(Machine& machine, InodeId inode_id, uint64_t lookup_count);

// fuse_change_attributes. `request_version` is Machine::attribute_version from before the request,
// or 0 for a reply that no invalidation overtakes. Can sleep after it has stored the attributes.
void apply_attributes(Inode& inode, const fuse_entry_param& reply, uint64_t request_version);
// Makes the kernel ignore the attributes in the replies to all requests that have begun.
void advance_version(Inode& inode);
// fuse_write_update_attr, which ignores FUSE_I_SIZE_UNSTABLE.
void record_write(Inode& inode, uint64_t end_offset);
// fuse_dir_changed.
void record_directory_change(Inode& directory);

// fuse_do_getattr: returns the attributes of the reply, even if the kernel has ignored them.
Result<struct stat> fetch_attributes(Inode& inode, const Handle* handle = nullptr);
// fuse_update_get_attr: fetches the attributes if they have timed out or a field is invalid.
Result<struct stat> update_attributes(Inode& inode, uint32_t field_mask,
                                      const Handle* handle = nullptr);
// fuse_permission. `mask` combines R_OK, W_OK and X_OK.
Result<void> check_permission(Inode& inode, int mask);
// fuse_do_setattr. The caller holds the lock of the inode. `field_mask` has FUSE_SET_ATTR bits.
Result<void> set_attributes(Inode& inode, const struct stat& values, int field_mask,
                            const Handle* handle = nullptr);

[[nodiscard]] inline bool are_equal(const timespec& first, const timespec& second) {
  return first.tv_sec == second.tv_sec && first.tv_nsec == second.tv_nsec;
}

}  // namespace epochfs::kernel_model
