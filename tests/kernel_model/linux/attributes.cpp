#include "kernel_model/linux/attributes.h"

#include <cerrno>
#include <chrono>
#include <optional>

#include "base/probe.h"
#include "kernel_model/linux/page_cache.h"

namespace epochfs::kernel_model {
namespace {

// fuse_change_attributes_common: the timeout starts now, and not when the daemon replied.
void store_attributes(Inode& inode, const fuse_entry_param& reply) {
  inode.machine.scheduler.log_event("store attributes of {:x}: size={} mode={:o}", inode.id,
                                    reply.attr.st_size, reply.attr.st_mode);
  advance_version(inode);
  inode.expiry_tick = inode.machine.scheduler.get_expiry_tick(reply.attr_timeout);
  inode.invalid_mask = 0;
  inode.attributes = reply.attr;
}

bool needs_fetch(const Inode& inode, uint32_t field_mask) {
  return (inode.invalid_mask & field_mask) != 0 ||
         inode.expiry_tick < inode.machine.scheduler.get_tick();
}

// generic_permission. Root owns every object, and no other user is in its group.
bool is_permitted(const Inode& inode, int mask) {
  return inode.machine.scheduler.get_current_thread().user_id == 0 ||
         (mask & ~static_cast<int>(inode.attributes.st_mode & S_IRWXO)) == 0;
}

std::optional<fuse_file_info> get_info(const Handle* handle) {
  return handle == nullptr ? std::nullopt : std::optional(fuse_file_info{.fh = handle->info.fh});
}

}  // namespace

InodePointer find_inode(Machine& machine, InodeId inode_id) {
  const auto inode = machine.inodes.find(inode_id);
  return inode == machine.inodes.end() ? nullptr : inode->second.lock();
}

InodePointer instantiate_inode(Machine& machine, const fuse_entry_param& entry,
                               uint64_t request_version) {
  InodePointer inode = find_inode(machine, entry.ino);
  if (!inode) {
    inode = std::make_shared<Inode>(machine, entry.attr);
    machine.inodes[entry.ino] = inode;
  }
  ++inode->lookup_count;
  apply_attributes(*inode, entry, request_version);
  return inode;
}

void send_forget(Machine& machine, InodeId inode_id, uint64_t lookup_count) {
  machine.connection.send_forget(fmt::format("FORGET {:x} count={}", inode_id, lookup_count),
                                 [=](const auto& operations, fuse_req_t request) {
                                   operations.forget(request, inode_id, lookup_count);
                                 });
}

void apply_attributes(Inode& inode, const fuse_entry_param& reply, uint64_t request_version) {
  if ((request_version != 0 && inode.attribute_version > request_version) ||
      inode.is_size_unstable) {
    PROBE("kernel.attributes_ignored");
    inode.machine.scheduler.log_event("ignore attributes of {:x}", inode.id);
    return;
  }
  const struct stat previous = inode.attributes;
  store_attributes(inode, reply);
  const bool has_other_size = previous.st_size != reply.attr.st_size;
  if (inode.is_directory() ||
      (!has_other_size && are_equal(previous.st_mtim, reply.attr.st_mtim))) {
    return;
  }
  if (has_other_size) {
    inode.machine.scheduler.allow_preemption();
    truncate_pages(inode, reply.attr.st_size);
  }
  Scheduler& scheduler = inode.machine.scheduler;
  scheduler.allow_preemption();
  // The thread of a refresh then meets the page of the READ that follows that refresh.
  if (scheduler.get_current_thread().is_daemon &&
      scheduler.get_random().draw_chance(scheduler.get_options().refresh_stall_percent)) {
    PROBE("kernel.refresh_stalled");
    scheduler.sleep_for(std::chrono::milliseconds(2));
  }
  scheduler.get_current_thread().is_invalidating_pages = scheduler.get_current_thread().is_daemon;
  invalidate_pages(inode, kAllPageIndexes);
  scheduler.get_current_thread().is_invalidating_pages = false;
}

void advance_version(Inode& inode) { inode.attribute_version = ++inode.machine.attribute_version; }

void record_write(Inode& inode, uint64_t end_offset) {
  advance_version(inode);
  if (end_offset > inode.get_size_bytes()) {
    inode.attributes.st_size = static_cast<off_t>(end_offset);
  }
  inode.invalid_mask |= kSizeField | kTimeFields;
}

void record_directory_change(Inode& directory) { directory.invalid_mask = kAllFields; }

Result<struct stat> fetch_attributes(Inode& inode, const Handle* handle) {
  const uint64_t request_version = inode.machine.attribute_version;
  ASSIGN_OR_RETURN(const FuseReply reply,
                   inode.machine.connection.send_request(
                       fmt::format("GETATTR {:x}{}", inode.id, handle ? " by handle" : ""),
                       [inode_id = inode.id, info = get_info(handle)](const auto& operations,
                                                                      fuse_req_t request) mutable {
                         operations.getattr(request, inode_id, info ? &*info : nullptr);
                       }));
  apply_attributes(inode, reply.entry, request_version);
  return reply.entry.attr;
}

Result<struct stat> update_attributes(Inode& inode, uint32_t field_mask, const Handle* handle) {
  if (needs_fetch(inode, field_mask)) {
    return fetch_attributes(inode, handle);
  }
  PROBE("kernel.cached_attributes_used");
  return inode.attributes;
}

// The check uses the kernel's copy, and a refusal by a cached copy is repeated after a GETATTR.
Result<void> check_permission(Inode& inode, int mask) {
  if (needs_fetch(inode, kPermissionFields) || !is_permitted(inode, mask)) {
    Thread& thread = inode.machine.scheduler.get_current_thread();
    thread.is_checking_permission = true;
    const Result<struct stat> result = fetch_attributes(inode);
    thread.is_checking_permission = false;
    RETURN_IF_ERROR(result);
  }
  return is_permitted(inode, mask) ? Result<void>() : make_failure(EACCES);
}

Result<void> set_attributes(Inode& inode, const struct stat& values, int field_mask,
                            const Handle* handle) {
  const bool is_truncation = (field_mask & FUSE_SET_ATTR_SIZE) != 0;
  if (is_truncation) {
    block_write_back(inode);
    inode.is_size_unstable = true;
  }
  const uint64_t request_version = inode.machine.attribute_version;
  Result<FuseReply> reply = inode.machine.connection.send_request(
      fmt::format("SETATTR {:x} size={} mode={:o}", inode.id, values.st_size, values.st_mode),
      [&inode, arguments = values, field_mask, info = get_info(handle)](
          const auto& operations, fuse_req_t request) mutable {
        operations.setattr(request, inode.id, &arguments, field_mask, info ? &*info : nullptr);
      });
  const off_t previous_size_bytes = inode.attributes.st_size;
  if (reply) {
    if (inode.machine.version >= kStableFixesVersion && inode.attribute_version > request_version) {
      reply->entry.attr_timeout = 0;
    }
    store_attributes(inode, reply->entry);
  } else if (reply.error().code == std::errc::interrupted) {
    inode.invalid_mask = kAllFields;
  }
  if (is_truncation) {
    unblock_write_back(inode);
  }
  if (reply && !inode.is_directory() && reply->entry.attr.st_size != previous_size_bytes) {
    inode.machine.scheduler.allow_preemption();
    clear_gap(inode, previous_size_bytes, reply->entry.attr.st_size);
    truncate_pages(inode, reply->entry.attr.st_size);
    invalidate_pages(inode, kAllPageIndexes);
  }
  inode.is_size_unstable = false;
  return reply.map([](const FuseReply&) {});
}

}  // namespace epochfs::kernel_model
