// Directory listings and their cache (fs/fuse/readdir.c).

#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <optional>

#include "base/probe.h"
#include "kernel_model/linux/attributes.h"
#include "kernel_model/linux/dentry_cache.h"
#include "kernel_model/linux/path_calls.h"

namespace epochfs::kernel_model {
namespace {

using Entries = std::vector<ListedEntry>;

uint64_t get_end_offset(const Entries& entries) {
  return entries.empty() ? 0 : entries.back().next_offset;
}

// fuse_readdir_cached: returns nothing if the daemon must be asked. Only a listing that starts at
// offset 0 compares the modification time and i_version.
std::optional<Entries> read_cached_entries(Inode& directory, uint64_t offset) {
  ListingCache& cache = directory.listing;
  const bool has_changed = cache.change_count != directory.change_count ||
                           !are_equal(cache.modification_time, directory.attributes.st_mtim);
  if (cache.is_complete && (!cache.has_page || (offset == 0 && has_changed))) {
    cache = {};
  }
  if (!cache.is_complete) {
    if (offset == 0 && cache.entries.empty()) {
      cache.modification_time = directory.attributes.st_mtim;
      cache.change_count = directory.change_count;
    }
    return std::nullopt;
  }
  const auto previous = std::ranges::find(cache.entries, offset, &ListedEntry::next_offset);
  if (offset != 0 && previous == cache.entries.end()) {
    return std::nullopt;
  }
  PROBE("kernel.cached_listing_used");
  return Entries(offset == 0 ? cache.entries.begin() : previous + 1, cache.entries.end());
}

// fuse_add_dirent_to_cache: the first entry creates the page, and later ones need it.
void cache_entry(ListingCache& cache, uint64_t offset, const ListedEntry& entry) {
  if (!cache.is_complete && offset == get_end_offset(cache.entries) &&
      (cache.has_page || cache.entries.empty())) {
    cache.has_page = true;
    cache.entries.push_back(entry);
  }
}

// fuse_direntplus_link. It can sleep between the entries of one reply.
void link_entry(const EntryPath& entry, const fuse_entry_param& reply, uint64_t request_version) {
  Machine& machine = entry.get_machine();
  wait_for_lookup(entry);
  const DentryPointer dentry = find_dentry(entry);
  if (dentry && dentry->inode && dentry->inode->id == reply.ino) {
    ++dentry->inode->lookup_count;
    apply_attributes(*dentry->inode, reply, request_version);
    dentry->expiry_tick = machine.scheduler.get_expiry_tick(reply.entry_timeout);
    return;
  }
  if (dentry) {
    drop_dentry(machine, dentry);
  }
  machine.names_in_lookup.insert(entry.get_key());
  std::ignore = add_dentry(entry, reply, request_version);
  machine.names_in_lookup.erase(entry.get_key());
}

// fuse_readdir_uncached. A reply has room for a random number of entries.
Result<Entries> fetch_entries(const DentryPointer& dentry, uint64_t offset) {
  Inode& directory = *dentry->inode;
  Machine& machine = directory.machine;
  SeededRandom& random = machine.scheduler.get_random();
  const bool has_attributes = offset == 0 || random.draw_chance(50);
  const uint64_t request_version = machine.attribute_version;
  ASSIGN_OR_RETURN(const FuseReply reply,
                   machine.connection.send_request(
                       fmt::format("READDIR{} {:x} offset={}", has_attributes ? "PLUS" : "",
                                   directory.id, offset),
                       [=, directory_id = directory.id, capacity = random.draw_between(3, 16)](
                           const auto& operations, fuse_req_t request) {
                         fuse_file_info info{};
                         (has_attributes ? operations.readdirplus : operations.readdir)(
                             request, directory_id, capacity, static_cast<off_t>(offset), &info);
                       }));
  if (reply.data.empty() && offset == get_end_offset(directory.listing.entries)) {
    directory.listing.is_complete = true;  // fuse_readdir_cache_end.
  }
  for (const ListedEntry& entry : reply.listed_entries) {
    cache_entry(directory.listing, std::exchange(offset, entry.next_offset), entry);
    if (entry.parameters.ino != 0) {
      link_entry({dentry, entry.name}, entry.parameters, request_version);
    }
  }
  return reply.listed_entries;
}

// iterate_dir and fuse_readdir.
Result<Entries> read_entries(const DentryPointer& dentry, uint64_t offset) {
  Inode& directory = *dentry->inode;
  const Semaphore::Guard lock(directory.machine.scheduler, directory.lock, false);
  if (offset == 0) {
    RETURN_IF_ERROR(update_attributes(directory, kTimeFields));
  }
  if (std::optional<Entries> entries = read_cached_entries(directory, offset)) {
    return *entries;
  }
  return fetch_entries(dentry, offset);
}

}  // namespace

Result<Entries> list_directory(Machine& machine, std::string_view path) {
  const auto open_directory = [&](bool is_forced) -> Result<DentryPointer> {
    ASSIGN_OR_RETURN(DentryPointer dentry, walk_path(machine, path, is_forced));
    RETURN_IF_ERROR(check_permission(*dentry->inode, R_OK));
    return dentry;
  };
  ASSIGN_OR_RETURN(const DentryPointer dentry, retry_if_stale(open_directory));
  machine.scheduler.get_current_thread().system_call = std::to_string(SYS_getdents64);
  for (Entries listing;;) {
    machine.scheduler.allow_preemption();
    ASSIGN_OR_RETURN(const Entries entries, read_entries(dentry, get_end_offset(listing)));
    if (entries.empty()) {
      return listing;
    }
    listing.insert(listing.end(), entries.begin(), entries.end());
  }
}

}  // namespace epochfs::kernel_model
