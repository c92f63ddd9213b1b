#include "kernel_model/linux/file_calls.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <utility>
#include <vector>

#include "base/probe.h"
#include "kernel_model/linux/attributes.h"
#include "kernel_model/linux/dentry_cache.h"
#include "kernel_model/linux/page_cache.h"

namespace epochfs::kernel_model {
namespace {

constexpr size_t kMaxRequestPageCount = 256;

Semaphore::Guard lock_inode(Inode& inode) { return {inode.machine.scheduler, inode.lock, true}; }

// Sets a flag of the current thread until the result is destroyed.
auto enter_stack_frame(Inode& inode, bool Thread::* flag) {
  Thread& thread = inode.machine.scheduler.get_current_thread();
  thread.*flag = true;
  return absl::Cleanup([&thread, flag] { thread.*flag = false; });
}

// fuse_finish_open and its callers.
File finish_open(const DentryPointer& dentry, const fuse_file_info& reply, int flags) {
  Inode& inode = *dentry->inode;
  File file{dentry,
            std::make_shared<Handle>(dentry->inode, reply, flags & ~(O_CREAT | O_EXCL | O_TRUNC))};
  if (reply.keep_cache == 0) {
    invalidate_pages(inode, kAllPageIndexes);
  }
  return file;
}

// fuse_file_open. A daemon that disables OPEN also disables FLUSH.
Result<fuse_file_info> send_open(Inode& inode, int flags) {
  if (inode.machine.has_open_requests) {
    const Result<FuseReply> reply = inode.machine.connection.send_request(
        fmt::format("OPEN {:x} flags={:o}", inode.id, flags),
        [flags, inode_id = inode.id](const auto& operations, fuse_req_t request) {
          fuse_file_info info{.flags = flags & ~(O_CREAT | O_TRUNC)};
          operations.open(request, inode_id, &info);
        });
    if (reply || reply.error().code != std::errc::function_not_supported) {
      return reply.map([](const FuseReply& value) { return value.info; });
    }
    inode.machine.has_open_requests = false;
  }
  PROBE("kernel.open_without_request");
  return fuse_file_info{.keep_cache = 1, .noflush = 1};
}

// cap_inode_killpriv.
Result<FuseReply> remove_capabilities(Inode& inode) {
  return inode.machine.connection.send_request(
      fmt::format("REMOVEXATTR {:x}", inode.id),
      [inode_id = inode.id](const auto& operations, fuse_req_t request) {
        operations.removexattr(request, inode_id, "security.capability");
      });
}

// file_remove_privs. Returns whether its GETXATTR was withdrawn.
Result<bool> remove_privileges(const File& file, const std::string& registers) {
  Inode& inode = file.get_inode();
  Thread& thread = inode.machine.scheduler.get_current_thread();
  const std::string previous_call = std::exchange(thread.system_call, registers);
  Result<FuseReply> reply = request_capabilities(inode);
  const bool calls_notify_change = reply.has_value();
  if (calls_notify_change) {
    reply = request_capabilities(inode);
  }
  thread.system_call = previous_call;
  if (reply) {
    RETURN_IF_ERROR(remove_capabilities(inode));
  }
  if (calls_notify_change) {
    RETURN_IF_ERROR(set_attributes(inode, {}, /*field_mask=*/0, nullptr));
  }
  return !reply && reply.error().code == std::errc::interrupted;
}

// do_open and fuse_open_common. For O_TRUNC, handle_truncate then takes the inode lock, and
// fuse_do_setattr sends a SETATTR without the file handle.
Result<File> open_existing_file(const DentryPointer& dentry, int flags) {
  if (!dentry->inode || (flags & O_EXCL) != 0) {
    return make_failure(dentry->inode ? EEXIST : ENOENT);
  }
  Inode& inode = *dentry->inode;
  const int access_mode = flags & O_ACCMODE;
  RETURN_IF_ERROR(
      check_permission(inode, (access_mode != O_WRONLY ? R_OK : 0) |
                                  (access_mode != O_RDONLY || (flags & O_TRUNC) != 0 ? W_OK : 0)));
  ASSIGN_OR_RETURN(const fuse_file_info info, send_open(inode, flags));
  File file = finish_open(dentry, info, flags);
  if ((flags & O_TRUNC) != 0) {
    const auto frame = enter_stack_frame(inode, &Thread::is_truncating);
    const bool has_capabilities = request_capabilities(inode).has_value();  // do_truncate.
    inode.machine.scheduler.allow_preemption();
    const Semaphore::Guard lock = lock_inode(inode);
    if (has_capabilities && request_capabilities(inode)) {  // notify_change.
      RETURN_IF_ERROR(remove_capabilities(inode));
    }
    RETURN_IF_ERROR(set_attributes(
        inode, {}, FUSE_SET_ATTR_SIZE | FUSE_SET_ATTR_MTIME | FUSE_SET_ATTR_MTIME_NOW, nullptr));
  }
  return file;
}

// fuse_create_open. The caller holds the lock of the directory.
Result<File> create_file(const EntryPath& entry, int flags) {
  Inode& parent = *entry.parent->inode;
  ASSIGN_OR_RETURN(const FuseReply reply,
                   parent.machine.connection.send_request(
                       fmt::format("CREATE {:x}/{} flags={:o}", parent.id, entry.name, flags),
                       [flags, parent_id = parent.id, name = entry.name](const auto& operations,
                                                                         fuse_req_t request) {
                         fuse_file_info info{.flags = flags};
                         operations.create(request, parent_id, name.c_str(), S_IFREG | DEFFILEMODE,
                                           &info);
                       }));
  ASSIGN_OR_RETURN(const DentryPointer dentry, add_dentry(entry, reply.entry, 0));
  record_directory_change(parent);
  return finish_open(dentry, reply.info, flags);
}

// open_last_lookups, lookup_open and fuse_atomic_open.
Result<File> open_entry(const EntryPath& entry, int flags, bool is_forced) {
  Inode& parent = *entry.parent->inode;
  const bool may_create = (flags & O_CREAT) != 0;
  is_forced = is_forced || (flags & O_EXCL) != 0;
  DentryPointer dentry;
  if (!may_create || (parent.machine.version >= kFastCreateVersion && (flags & O_EXCL) == 0)) {
    ASSIGN_OR_RETURN(dentry, find_valid_dentry(entry, is_forced));
  }
  if (!dentry || (may_create && !dentry->inode)) {
    const Semaphore::Guard lock(parent.machine.scheduler, parent.lock, may_create);
    if (may_create) {
      ASSIGN_OR_RETURN(dentry, find_valid_dentry(entry, is_forced));
      if (!dentry || !dentry->inode) {
        RETURN_IF_ERROR(check_permission(parent, W_OK | X_OK));  // may_o_create.
      }
    }
    if (!dentry) {
      ASSIGN_OR_RETURN(dentry, look_up_locked(entry, is_forced));
    }
    if (may_create && !dentry->inode) {
      return create_file(entry, flags);
    }
  }
  return open_existing_file(dentry, flags);
}

// fuse_sync_writes. The caller holds the lock of the inode.
void wait_for_sent_writes(Inode& inode) {
  block_write_back(inode);
  unblock_write_back(inode);
}

// The start of fuse_direct_io. A writer holds the lock of the inode.
Result<void> prepare_direct_transfer(Inode& inode, const PageRange& range, bool is_write) {
  const bool has_direct_mappings = inode.machine.version >= kDirectMappingsVersion;
  if (has_direct_mappings) {
    write_back_pages(inode, range);
    RETURN_IF_ERROR(take_write_back_error(inode));
  }
  if (has_write_back(inode, range) && is_write) {
    wait_for_sent_writes(inode);
  } else if (has_write_back(inode, range)) {
    const Semaphore::Guard lock = lock_inode(inode);
    wait_for_sent_writes(inode);
  }
  if (has_direct_mappings && is_write) {
    invalidate_pages(inode, range);
  }
  return {};
}

fuse_file_info add_lock_owner(const File& file) {
  fuse_file_info info = file.handle->info;
  info.lock_owner = info.fh;
  return info;
}

Result<void> write_directly(const File& file, uint64_t offset, std::string_view data) {
  Inode& inode = file.get_inode();
  const PageRange range = get_page_range(offset, offset + data.size());
  RETURN_IF_ERROR(prepare_direct_transfer(inode, range, /*is_write=*/true));
  RETURN_IF_ERROR(inode.machine.connection.send_request(
      fmt::format("WRITE {:x} direct offset={} bytes={}", inode.id, offset, data.size()),
      make_write(inode.id, add_lock_owner(file), offset, std::string(data))));
  if (inode.machine.version >= kStableFixesVersion) {
    invalidate_pages(inode, range);
  }
  return {};
}

// fuse_fill_write_pages and fuse_send_write_pages: the data is in the cache before the WRITE is
// sent. A partial page without valid data stays locked, and ends the request. Adds the count of the
// reply to `written_bytes`. A short count ends the call, and the program's next one gets ENOSPC.
Result<void> write_through_pages(const File& file, uint64_t offset, std::string_view data,
                                 uint64_t& written_bytes) {
  Inode& inode = file.get_inode();
  std::vector<PagePointer> pages;
  uint64_t size_bytes = 0;
  bool is_last_page_locked = false;
  while (size_bytes < data.size() && !is_last_page_locked && pages.size() < kMaxRequestPageCount) {
    const uint64_t page_offset = (offset + size_bytes) % kPageBytes;
    const std::string_view part = data.substr(size_bytes, kPageBytes - page_offset);
    Page& page = *pages.emplace_back(grab_page(inode, (offset + size_bytes) / kPageBytes));
    page.data.replace(page_offset, part.size(), part);
    page.is_being_written = !page.is_valid && part.size() == kPageBytes;
    page.is_valid = page.is_valid || page.is_being_written;
    is_last_page_locked = page.is_locked = !page.is_valid;
    size_bytes += part.size();
  }
  if (const Task& after_copy = inode.machine.scheduler.get_current_thread().after_copy) {
    after_copy();
  }
  wait_for_write_back(inode, get_page_range(offset, offset + size_bytes));
  const Result<FuseReply> reply = inode.machine.connection.send_request(
      fmt::format("WRITE {:x} cached offset={} bytes={}", inode.id, offset, size_bytes),
      [&, write = make_write(inode.id, file.handle->info, offset,
                             std::string(data.substr(0, size_bytes)))](const auto& operations,
                                                                       fuse_req_t request) {
        inode.has_sent_write = true;
        write(operations, request);
      });
  const bool was_sent = std::exchange(inode.has_sent_write, false);
  const uint64_t applied_bytes = reply ? reply->data.size() : 0;
  for (const PagePointer& page : pages) {
    const bool is_applied =
        applied_bytes == size_bytes || (page->index + 1) * kPageBytes <= offset + applied_bytes;
    page->has_withdrawn_write = !was_sent;
    page->is_valid = page->is_valid && is_applied;
    if (std::exchange(page->is_being_written, false) && !is_applied && page->stores) {
      page->stores->lacks_lease = true;
    }
  }
  if (is_last_page_locked) {
    pages.back()->is_locked = false;
  }
  written_bytes += applied_bytes;
  if (reply && applied_bytes < size_bytes) {
    return make_failure(ENOSPC);
  }
  return reply.map([](const FuseReply&) {});
}

bool is_writable(const File& file) { return (file.handle->info.flags & O_ACCMODE) == O_RDWR; }

}  // namespace

// cap_inode_need_killpriv ignores an error. The fixed delay of a directed test starts after it.
Result<FuseReply> request_capabilities(Inode& inode) {
  Thread& thread = inode.machine.scheduler.get_current_thread();
  const Duration scheduling_delay = std::exchange(thread.scheduling_delay, {});
  Result<FuseReply> reply = inode.machine.connection.send_request(
      fmt::format("GETXATTR {:x}", inode.id),
      [inode_id = inode.id](const auto& operations, fuse_req_t request) {
        operations.getxattr(request, inode_id, "security.capability", 0);
      });
  thread.scheduling_delay = std::max(thread.scheduling_delay, scheduling_delay);
  return reply;
}

Result<File> open_file(Machine& machine, std::string_view path, int flags) {
  return retry_if_stale([&](bool is_forced) -> Result<File> {
    ASSIGN_OR_RETURN(const EntryPath entry, walk_to_parent(machine, path, is_forced));
    return open_entry(entry, flags, is_forced);
  });
}

// fuse_flush.
Result<void> flush_file(const File& file) {
  Inode& inode = file.get_inode();
  if (file.handle->info.noflush != 0) {
    return {};
  }
  write_back_pages(inode, kAllPageIndexes);
  {
    const Semaphore::Guard lock = lock_inode(inode);
    wait_for_sent_writes(inode);
  }
  RETURN_IF_ERROR(take_write_back_error(inode));
  RETURN_IF_ERROR(inode.machine.connection.send_request(
      fmt::format("FLUSH {:x}", inode.id), [inode_id = inode.id, info = add_lock_owner(file)](
                                               const auto& operations, fuse_req_t request) mutable {
        operations.flush(request, inode_id, &info);
      }));
  return {};
}

// fuse_fsync holds the lock of the inode until the reply.
Result<void> sync_file(const File& file) {
  Inode& inode = file.get_inode();
  const Semaphore::Guard lock = lock_inode(inode);
  write_back_pages(inode, kAllPageIndexes);
  wait_for_sent_writes(inode);
  RETURN_IF_ERROR(take_write_back_error(inode));
  RETURN_IF_ERROR(inode.machine.connection.send_request(
      fmt::format("FSYNC {:x}", inode.id), [inode_id = inode.id, info = file.handle->info](
                                               const auto& operations, fuse_req_t request) mutable {
        operations.fsync(request, inode_id, 0, &info);
      }));
  return {};
}

// fuse_setlk neither writes back nor invalidates a page.
Result<void> lock_file(const File& file, int operation) {
  Inode& inode = file.get_inode();
  RETURN_IF_ERROR(inode.machine.connection.send_request(
      fmt::format("FLOCK {:x} operation={}", inode.id, operation),
      [operation, inode_id = inode.id, info = add_lock_owner(file)](const auto& operations,
                                                                    fuse_req_t request) mutable {
        operations.flock(request, inode_id, &info, operation);
      }));
  return {};
}

Result<struct stat> stat_file(const File& file) {
  return update_attributes(file.get_inode(), kAllFields);
}

// fuse_file_llseek uses the kernel's size, and not that of the reply.
Result<uint64_t> seek_to_end(const File& file) {
  Inode& inode = file.get_inode();
  const auto frame = enter_stack_frame(inode, &Thread::is_seeking);
  const Semaphore::Guard lock = lock_inode(inode);
  RETURN_IF_ERROR(update_attributes(inode, kSizeField, file.handle.get()));
  return inode.get_size_bytes();
}

Result<void> truncate_file(const File& file, uint64_t size_bytes) {
  const auto frame = enter_stack_frame(file.get_inode(), &Thread::is_truncating);
  const bool has_capabilities = request_capabilities(file.get_inode()).has_value();  // do_truncate.
  const Semaphore::Guard lock = lock_inode(file.get_inode());
  if (has_capabilities && request_capabilities(file.get_inode())) {  // notify_change.
    RETURN_IF_ERROR(remove_capabilities(file.get_inode()));
  }
  struct stat values{};
  values.st_size = static_cast<off_t>(size_bytes);
  return set_attributes(file.get_inode(), values, FUSE_SET_ATTR_SIZE, file.handle.get());
}

// fuse_cache_read_iter and filemap_read, which checks the size before and after it gets a page.
Result<std::string> read_file(const File& file, uint64_t offset, uint64_t size_bytes) {
  Inode& inode = file.get_inode();
  const uint64_t end_offset = offset + size_bytes;
  if (file.handle->info.direct_io != 0) {
    RETURN_IF_ERROR(
        prepare_direct_transfer(inode, get_page_range(offset, end_offset), /*is_write=*/false));
    return inode.machine.connection
        .send_request(fmt::format("READ {:x} direct offset={}", inode.id, offset),
                      make_read(inode.id, add_lock_owner(file), offset, size_bytes))
        .map([](const FuseReply& reply) { return reply.data; });
  }
  RETURN_IF_ERROR(update_attributes(inode, kSizeField, file.handle.get()));
  inode.machine.scheduler.allow_preemption();
  const auto frame = enter_stack_frame(inode, &Thread::is_reading);
  std::string data;
  while (offset < std::min(end_offset, inode.get_size_bytes())) {
    ASSIGN_OR_RETURN(const PagePointer page, read_page(file.handle, offset / kPageBytes));
    inode.machine.scheduler.allow_preemption();
    const uint64_t copy_end_offset =
        std::min({end_offset, inode.get_size_bytes(), (page->index + 1) * kPageBytes});
    if (offset < copy_end_offset) {
      if (copy_end_offset > page->padding_offset) {
        inode.padding_reader_ids.insert(inode.machine.scheduler.get_current_thread().id);
      }
      data.append(page->data, offset % kPageBytes, copy_end_offset - offset);
      offset = copy_end_offset;
    }
  }
  return data;
}

// fuse_direct_write_iter or fuse_perform_write, then fuse_write_update_attr. generic_write_checks
// starts an append at the kernel's size, without a GETATTR.
Result<void> write_file(const File& file, uint64_t offset, std::string_view data) {
  uint64_t written_bytes = 0;
  return write_file(file, offset, data, written_bytes);
}

Result<void> write_file(const File& file, uint64_t offset, std::string_view data,
                        uint64_t& written_bytes) {
  Inode& inode = file.get_inode();
  const auto frame = enter_stack_frame(inode, &Thread::is_writing);
  const Semaphore::Guard lock = lock_inode(inode);
  if ((file.handle->info.flags & O_APPEND) != 0) {
    offset = inode.get_size_bytes();
  }
  Result<void> result;
  written_bytes = 0;
  inode.machine.scheduler.get_current_thread().descriptor_flags = file.handle->info.flags;
  if (file.handle->info.direct_io != 0) {
    result = write_directly(file, offset, data);
    written_bytes = result ? data.size() : 0;
  } else {
    Thread& thread = inode.machine.scheduler.get_current_thread();
    const std::string registers =
        fmt::format("{} 0 0 {:x} {:x} 0", thread.write_call_number, data.size(), offset);
    if (thread.before_announcement) {
      thread.before_announcement();
    }
    ASSIGN_OR_RETURN(const bool is_unannounced, remove_privileges(file, registers));
    inode.has_unannounced_write = is_unannounced;
    const std::string previous_call = thread.system_call;
    if (is_unannounced) {
      thread.system_call = registers;
    }
    thread.is_clearing_gap = true;
    clear_gap(inode, inode.get_size_bytes(), offset);
    thread.is_clearing_gap = false;
    thread.system_call = previous_call;
    inode.is_size_unstable = inode.get_size_bytes() < offset + data.size();
    if (thread.before_copy) {
      thread.before_copy();
    }
    while (result && written_bytes < data.size()) {
      result = write_through_pages(file, offset + written_bytes, data.substr(written_bytes),
                                   written_bytes);
    }
  }
  inode.has_unannounced_write = false;
  record_write(inode, written_bytes == 0 ? 0 : offset + written_bytes);
  inode.is_size_unstable = false;
  return result;
}

// fuse_file_mmap sends no request.
Result<void> map_file(File& file) {
  Inode& inode = file.get_inode();
  if (file.handle->info.direct_io != 0) {
    if (inode.machine.version < kDirectMappingsVersion) {
      return make_failure(ENODEV);
    }
    invalidate_pages(inode, kAllPageIndexes);
  }
  if (is_writable(file)) {
    inode.write_handles.push_back(file.handle);
  }
  file.mapping_id = ++inode.machine.last_object_id;
  return {};
}

// fuse_vma_close.
void unmap_file(File& file) {
  if (std::exchange(file.mapping_id, 0) == 0) {
    return;
  }
  Inode& inode = file.get_inode();
  write_back_pages(inode, kAllPageIndexes);
  std::erase_if(inode.write_handles,
                [&](const std::weak_ptr<Handle>& other) { return other.lock() == file.handle; });
}

// filemap_fault and fuse_page_mkwrite send no request for a valid page, and check no timeout.
Result<PagePointer> access_mapping(const File& file, uint64_t page_index, bool is_store) {
  Inode& inode = file.get_inode();
  const auto is_beyond_size = [&] { return page_index * kPageBytes >= inode.get_size_bytes(); };
  while (true) {
    if (const auto page = inode.pages.find(page_index);
        page != inode.pages.end() &&
        (is_store ? page->second->writer_ids : page->second->reader_ids)
            .contains(file.mapping_id)) {
      return page->second;
    }
    if (is_beyond_size()) {
      return make_failure(ENXIO);
    }
    ASSIGN_OR_RETURN(const PagePointer page, read_page(file.handle, page_index));
    if (!lock_page(inode, *page)) {
      continue;
    }
    if (page->is_valid && !is_beyond_size()) {
      if (is_store) {
        PROBE("kernel.page_dirtied");
        wait_for_write_back(inode, {page_index, page_index});
        if (!std::exchange(page->is_dirty, true)) {
          page->stores = std::make_shared<StoreGroup>(
              StoreGroup{fmt::format("page {} of {:x}", page_index, inode.id)});
        }
        page->writer_ids.insert(file.mapping_id);
      }
      page->reader_ids.insert(file.mapping_id);
    }
    page->is_locked = false;
    inode.machine.scheduler.allow_preemption();
  }
}

}  // namespace epochfs::kernel_model
