#include "kernel_model/linux/page_cache.h"

#include <fcntl.h>

#include <algorithm>
#include <span>
#include <utility>
#include <vector>

#include "base/check.h"
#include "base/probe.h"
#include "kernel_model/linux/attributes.h"

namespace epochfs::kernel_model {
namespace {

constexpr uint64_t kMaxReadAheadPageCount = 4;

bool has_temporary_pages(const Inode& inode) {
  return inode.machine.version < kNoTemporaryPagesVersion;
}

// find_get_entries: a page that is added afterwards is not in the result.
std::vector<PagePointer> list_pages(const Inode& inode, const PageRange& range) {
  std::vector<PagePointer> pages;
  for (auto page = inode.pages.lower_bound(range.first_index);
       page != inode.pages.end() && page->first <= range.last_index; ++page) {
    pages.push_back(page->second);
  }
  return pages;
}

PagePointer add_locked_page(Inode& inode, uint64_t index) {
  return inode.pages[index] = std::make_shared<Page>(Page{.index = index, .is_locked = true});
}

void unmap_page(Page& page) {
  page.reader_ids.clear();
  page.writer_ids.clear();
}

void remove_locked_page(Inode& inode, Page& page) {
  inode.machine.scheduler.log_event("remove page {} of {:x}{}", page.index, inode.id,
                                    page.is_dirty ? " although it is dirty" : "");
  unmap_page(page);
  page.is_removed = true;
  page.padding_offset = std::min(page.padding_offset, inode.get_size_bytes());
  page.is_locked = false;
  inode.pages.erase(page.index);
}

// Reports the stores of `group` as discarded.
void discard_stores(const Inode& inode, const std::shared_ptr<StoreGroup>& group) {
  for (const UnprotectedStore& store : inode.unprotected_stores) {
    if (store.group == group) {
      store.on_discard();
    }
  }
}

// folio_wait_writeback.
void wait_for_write_back_flag(Inode& inode, const PageRange& range) {
  if (!has_temporary_pages(inode)) {
    wait_for_write_back(inode, range);
  }
}

// fuse_readpages_end and fuse_short_read: a short reply lowers the size, unless it was overtaken.
void finish_read(Inode& inode, std::span<const PagePointer> pages, uint64_t request_version,
                 const Result<FuseReply>& reply) {
  if (reply) {
    const uint64_t end_offset = (pages.front()->index * kPageBytes) + reply->data.size();
    if (reply->data.size() < pages.size() * kPageBytes && end_offset < inode.get_size_bytes() &&
        request_version >= inode.attribute_version && !inode.is_size_unstable) {
      PROBE("kernel.size_lowered_by_read");
      advance_version(inode);
      inode.attributes.st_size = static_cast<off_t>(end_offset);
    }
    std::string data = reply->data;
    data.resize(pages.size() * kPageBytes);
    for (size_t index = 0; index < pages.size(); ++index) {
      discard_stores(inode, pages[index]->stores);
      pages[index]->data = data.substr(index * kPageBytes, kPageBytes);
      pages[index]->is_valid = true;
    }
  }
  for (const PagePointer& page : pages) {
    page->is_locked = false;
  }
}

// fuse_flush_writepages and fuse_send_writepage: a WRITE is cut at the size that the kernel has
// when it is sent. fuse_writepage_end does not advance the attribute version.
void send_write_backs(Inode& inode) {
  while (!inode.is_write_back_blocked) {
    const auto entry = std::ranges::find(inode.write_backs, false, &WriteBack::is_sent);
    if (entry == inode.write_backs.end()) {
      return;
    }
    const uint64_t offset = entry->page_index * kPageBytes;
    if (offset >= inode.get_size_bytes()) {
      inode.write_backs.erase(entry);
      continue;
    }
    entry->is_sent = true;
    entry->stores->first_recovery_count = inode.machine.connection.recovery_count;
    fuse_file_info info{.fh = entry->handle->info.fh};
    info.writepage = 1;
    const std::string data = entry->data.substr(0, inode.get_size_bytes() - offset);
    inode.machine.connection.send_background_request(
        fmt::format("WRITE {:x} back page={} bytes={}", inode.id, entry->page_index, data.size()),
        nullptr, make_write(inode.id, info, offset, data),
        [file = inode.shared_from_this(), entry](const Result<FuseReply>& reply) {
          if (!reply) {
            PROBE("kernel.write_back_failed");
            file->write_back_error = static_cast<int>(reply.error().code);
            entry->stores->error_number = file->write_back_error;
            entry->stores->last_recovery_count = file->machine.connection.recovery_count;
            file->machine.lost_stores.push_back(entry->stores);
          }
          file->invalid_mask |= kTimeFields;
          file->write_backs.erase(entry);
        });
  }
}

// folio_clear_dirty_for_io and fuse_writepage_locked: the next store faults again.
void queue_write_back(Inode& inode, Page& page) {
  page.is_dirty = false;
  page.writer_ids.clear();
  page.stores->lacks_lease |= page.is_being_written && !inode.has_sent_write;
  CHECK(!inode.write_handles.empty(), "inode_id={} has a dirty page and no mapping", inode.id);
  inode.write_backs.push_back(
      {page.index, page.data, inode.write_handles.back().lock(), page.stores});
  send_write_backs(inode);
}

}  // namespace

bool lock_page(Inode& inode, Page& page) {
  if (page.is_locked && inode.machine.scheduler.get_current_thread().is_daemon) {
    PROBE("kernel.daemon_waited_for_page");
  }
  inode.machine.scheduler.wait_until("page lock", [&] { return !page.is_locked; });
  page.is_locked = !page.is_removed;
  return page.is_locked;
}

PagePointer grab_page(Inode& inode, uint64_t index) {
  while (inode.pages.contains(index)) {
    if (PagePointer page = inode.pages.at(index); lock_page(inode, *page)) {
      return page;
    }
  }
  return add_locked_page(inode, index);
}

void start_read_ahead(const HandlePointer& handle, uint64_t first_index, uint64_t max_count) {
  Inode& inode = *handle->inode;
  Scheduler& scheduler = inode.machine.scheduler;
  std::vector<PagePointer> pages;
  for (uint64_t index = first_index; pages.size() < max_count && !inode.pages.contains(index) &&
                                     index * kPageBytes < inode.get_size_bytes();
       ++index) {
    pages.push_back(add_locked_page(inode, index));
  }
  if (pages.empty()) {
    return;
  }
  wait_for_write_back(inode, {first_index, pages.back()->index});
  scheduler.allow_preemption();
  inode.machine.connection.send_background_request(
      fmt::format("READ {:x} ahead page={} count={}", inode.id, first_index, pages.size()),
      &scheduler.get_current_thread(),
      make_read(inode.id, handle->info, first_index * kPageBytes, pages.size() * kPageBytes),
      [handle, pages, version = inode.machine.attribute_version](const Result<FuseReply>& reply) {
        finish_read(*handle->inode, pages, version, reply);
      });
}

// fuse_do_readpage follows if there was no read-ahead or if it failed. Its caller unlocks the page.
Result<PagePointer> read_page(const HandlePointer& handle, uint64_t index) {
  Inode& inode = *handle->inode;
  Scheduler& scheduler = inode.machine.scheduler;
  start_read_ahead(handle, index, scheduler.get_random().draw_between(0, kMaxReadAheadPageCount));
  if (const auto page = inode.pages.find(index);
      page != inode.pages.end() && page->second->is_valid) {
    PROBE("kernel.cached_page_used");
    return page->second;
  }
  PagePointer page = grab_page(inode, index);
  if (page->is_valid) {
    page->is_locked = false;
    return page;
  }
  wait_for_write_back(inode, {index, index});
  const uint64_t request_version = inode.machine.attribute_version;
  const auto blocks_smaller_size = [&] {
    return inode.has_unannounced_write && inode.is_size_unstable;
  };
  const bool had_blocked_size = blocks_smaller_size();
  const uint64_t refusal_count = get_probe_counter("fuse.fill_at_ignored_size");
  const uint64_t killed_write_count = get_probe_counter("fuse.fill_blocks_killed_write");
  scheduler.get_current_thread().is_reading_page = true;
  const Result<FuseReply> reply = inode.machine.connection.send_request(
      fmt::format("READ {:x} page={}", inode.id, index),
      make_read(inode.id, handle->info, index * kPageBytes, kPageBytes));
  scheduler.get_current_thread().is_reading_page = false;
  finish_read(inode, {&page, 1}, request_version, reply);
  if (!reply && reply.error().code == std::errc::io_error &&
      (((had_blocked_size || blocks_smaller_size()) &&
        get_probe_counter("fuse.fill_at_ignored_size") != refusal_count) ||
       (inode.has_unannounced_write &&
        get_probe_counter("fuse.fill_blocks_killed_write") != killed_write_count))) {
    PROBE("check.excluded_fill");
    return make_error(std::errc::io_error, "{}", kUnannouncedWriteMessage);
  }
  return reply.map([&](const FuseReply&) { return page; });
}

// fuse_launder_folio waits for the reply with the page locked, and ignores its error.
void invalidate_pages(Inode& inode, const PageRange& range) {
  for (std::vector<PagePointer> pages = list_pages(inode, range); !pages.empty();
       pages = list_pages(inode, {pages.back()->index + 1, range.last_index})) {
    for (const PagePointer& page : pages) {
      if (!lock_page(inode, *page)) {
        continue;
      }
      wait_for_write_back_flag(inode, {page->index, page->index});
      unmap_page(*page);
      if (page->is_dirty) {
        PROBE("kernel.page_laundered");
        queue_write_back(inode, *page);
        wait_for_write_back(inode, {page->index, page->index});
      }
      remove_locked_page(inode, *page);
      inode.machine.scheduler.allow_preemption();
    }
  }
}

// truncate_inode_pages_range zeroes the rest of a partial page, and repeats its pass until the
// range is empty.
void truncate_pages(Inode& inode, uint64_t size_bytes) {
  const PageRange range{size_bytes / kPageBytes, UINT64_MAX};
  const uint64_t partial_bytes = size_bytes % kPageBytes;
  for (std::vector<PagePointer> pages = list_pages(inode, range); !pages.empty();
       pages = list_pages(inode, {range.first_index + (partial_bytes != 0 ? 1 : 0), UINT64_MAX})) {
    for (const PagePointer& page : pages) {
      if (!lock_page(inode, *page)) {
        continue;
      }
      wait_for_write_back_flag(inode, {page->index, page->index});
      if (page->index * kPageBytes < size_bytes) {
        std::fill(page->data.begin() + static_cast<ptrdiff_t>(partial_bytes), page->data.end(), 0);
        page->is_locked = false;
      } else {
        remove_locked_page(inode, *page);
      }
    }
  }
}

// truncate_pagecache_range zeroes the parts of the pages at both ends of the range.
void clear_gap(Inode& inode, uint64_t previous_size_bytes, uint64_t end_offset) {
  if (inode.machine.version < kStableFixesVersion || end_offset <= previous_size_bytes) {
    return;
  }
  for (const PagePointer& page :
       list_pages(inode, get_page_range(previous_size_bytes, end_offset))) {
    if (!lock_page(inode, *page)) {
      continue;
    }
    wait_for_write_back_flag(inode, {page->index, page->index});
    const uint64_t page_offset = page->index * kPageBytes;
    const uint64_t offset = std::max(previous_size_bytes, page_offset);
    const uint64_t size_bytes = std::min(end_offset, page_offset + kPageBytes) - offset;
    if (size_bytes == kPageBytes) {
      remove_locked_page(inode, *page);
    } else {
      inode.machine.scheduler.log_event("zero {} bytes at {} of {:x}", size_bytes, offset,
                                        inode.id);
      page->data.replace(offset - page_offset, size_bytes, size_bytes, '\0');
      page->is_locked = false;
    }
  }
}

void write_back_pages(Inode& inode, const PageRange& range) {
  for (const PagePointer& page : list_pages(inode, range)) {
    if (page->is_dirty && lock_page(inode, *page)) {
      if (page->is_dirty) {
        queue_write_back(inode, *page);
      }
      page->is_locked = false;
    }
  }
  wait_for_write_back_flag(inode, range);
}

bool has_write_back(const Inode& inode, const PageRange& range) {
  return std::ranges::any_of(inode.write_backs, [&](const WriteBack& write_back) {
    return range.first_index <= write_back.page_index && write_back.page_index <= range.last_index;
  });
}

void wait_for_write_back(Inode& inode, const PageRange& range) {
  inode.machine.scheduler.wait_until("write-back", [&] { return !has_write_back(inode, range); });
}

void block_write_back(Inode& inode) {
  inode.is_write_back_blocked = true;
  inode.machine.scheduler.wait_until("sent write-back", [&] {
    return std::ranges::none_of(inode.write_backs, &WriteBack::is_sent);
  });
}

void unblock_write_back(Inode& inode) {
  inode.is_write_back_blocked = false;
  send_write_backs(inode);
}

Result<void> take_write_back_error(Inode& inode) {
  const int error_number = std::exchange(inode.write_back_error, 0);
  return error_number == 0 ? Result<void>()
                           : make_error(std::errc{error_number}, "{}", kWriteBackErrorMessage);
}

Dispatcher make_read(InodeId inode_id, const fuse_file_info& info, uint64_t offset,
                     uint64_t size_bytes) {
  return [=, arguments = info](const auto& operations, fuse_req_t request) mutable {
    operations.read(request, inode_id, size_bytes, static_cast<off_t>(offset), &arguments);
  };
}

Dispatcher make_write(InodeId inode_id, const fuse_file_info& info, uint64_t offset,
                      std::string data) {
  return [=, arguments = info, data = std::move(data)](const auto& operations,
                                                       fuse_req_t request) mutable {
    operations.write(request, inode_id, data.data(), data.size(), static_cast<off_t>(offset),
                     &arguments);
  };
}

}  // namespace epochfs::kernel_model
