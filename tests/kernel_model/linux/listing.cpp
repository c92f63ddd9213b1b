// Directory listings without FOPEN_CACHE_DIR (fs/fuse/readdir.c).

#include <sys/syscall.h>
#include <unistd.h>

#include "base/check.h"
#include "kernel_model/linux/attributes.h"
#include "kernel_model/linux/dentry_cache.h"
#include "kernel_model/linux/path_calls.h"

namespace epochfs::kernel_model {
namespace {

using Entries = std::vector<ListedEntry>;

uint64_t get_end_offset(const Entries& entries) {
  return entries.empty() ? 0 : entries.back().next_offset;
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
  for (const ListedEntry& entry : reply.listed_entries) {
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
  return fetch_entries(dentry, offset);
}

}  // namespace

Result<Entries> list_directory(Machine& machine, std::string_view path) {
  const auto open_directory = [&](bool is_forced) -> Result<DentryPointer> {
    ASSIGN_OR_RETURN(DentryPointer dentry, walk_path(machine, path, is_forced));
    RETURN_IF_ERROR(check_permission(*dentry->inode, R_OK));
    const InodeId directory_id = dentry->inode->id;
    ASSIGN_OR_RETURN(
        const FuseReply reply,
        machine.connection.send_request(fmt::format("OPENDIR {:x}", directory_id),
                                        [directory_id](const auto& operations, fuse_req_t request) {
                                          fuse_file_info info{};
                                          operations.opendir(request, directory_id, &info);
                                        }));
    CHECK(reply.info.cache_readdir == 0, "the model has no cache of listings");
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
