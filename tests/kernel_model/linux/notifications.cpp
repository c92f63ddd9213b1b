#include "kernel_model/linux/notifications.h"

#include "base/probe.h"
#include "kernel_model/linux/attributes.h"
#include "kernel_model/linux/dentry_cache.h"

namespace epochfs::kernel_model {

bool notify_inode(Machine& machine, InodeId inode_id, const std::optional<PageRange>& pages) {
  const InodePointer inode = find_inode(machine, inode_id);
  machine.scheduler.log_event(
      "INVAL_INODE {:x}{}{}", inode_id, inode ? "" : " (missing)",
      pages ? fmt::format(" pages={}-{}", pages->first_index, pages->last_index) : "");
  if (!inode) {
    return false;
  }
  advance_version(*inode);
  inode->invalid_mask = kAllFields;
  if (pages) {
    machine.scheduler.allow_preemption();
    invalidate_pages(*inode, *pages);
  }
  return true;
}

void notify_size(Machine& machine, InodeId inode_id, uint64_t size_bytes) {
  const InodePointer inode = find_inode(machine, inode_id);
  machine.scheduler.log_event("STORE {:x}{} size={}", inode_id, inode ? "" : " (missing)",
                              size_bytes);
  if (!inode) {
    return;
  }
  if (size_bytes > inode->get_size_bytes()) {
    PROBE("kernel.size_raised_by_store");
    record_write(*inode, size_bytes);
  }
  machine.scheduler.allow_preemption();
  grab_page(*inode, (size_bytes - 1) / kPageBytes)->is_locked = false;
}

void notify_entry(Machine& machine, InodeId parent_id, const std::string& name,
                  bool is_expire_only) {
  const InodePointer parent = find_inode(machine, parent_id);
  if (!parent) {
    return;
  }
  if (parent->lock.has_writer()) {
    PROBE("kernel.daemon_waited_for_directory");
  }
  const Semaphore::Guard lock(machine.scheduler, parent->lock, true);
  const DentryPointer alias = parent->directory_alias.lock();
  const DentryPointer dentry = alias ? find_dentry({alias, name}) : nullptr;
  machine.scheduler.log_event("INVAL_ENTRY {:x}/{}{}", parent_id, name, dentry ? "" : " (missing)");
  if (dentry) {
    record_directory_change(*parent);
    if (!is_expire_only || machine.version < kExpireOnlyVersion) {
      drop_dentry(machine, dentry);
    }
    dentry->expiry_tick = 0;
  }
}

std::string notify_retrieve(Machine& machine, InodeId inode_id, const ByteRange& range) {
  const InodePointer inode = find_inode(machine, inode_id);
  if (!inode || range.begin >= inode->get_size_bytes()) {
    return {};
  }
  const auto page = inode->pages.find(range.begin / kPageBytes);
  if (page == inode->pages.end() || !page->second->is_valid) {
    return {};
  }
  return page->second->data.substr(range.begin % kPageBytes,
                                   std::min(range.end, inode->get_size_bytes()) - range.begin);
}

void notify_prune(Machine& machine, InodeId inode_id) {
  prune_dentries(
      machine, [&](const Dentry& dentry) { return dentry.inode && dentry.inode->id == inode_id; });
}

}  // namespace epochfs::kernel_model
