#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "kernel_model/linux/machine.h"

// Dentries and path walks (fs/dcache.c, fs/namei.c and fs/fuse/dir.c). A result dentry may be
// negative unless its function says otherwise. With `is_forced`, which stands for LOOKUP_REVAL,
// LOOKUP_EXCL and LOOKUP_RENAME_TARGET, no timeout counts.
namespace epochfs::kernel_model {

// A name in a directory.
struct EntryPath {
  DentryPointer parent;
  std::string name;

  [[nodiscard]] Machine& get_machine() const { return parent->inode->machine; }
  [[nodiscard]] DentryKey get_key() const { return {parent->id, name}; }
};

// d_lookup. Returns nullptr if the name is not hashed.
[[nodiscard]] DentryPointer find_dentry(const EntryPath& entry);
// d_invalidate: unhashes the dentry, and frees the unused ones below it.
void drop_dentry(Machine& machine, const DentryPointer& dentry);
// d_move: the dentry keeps its timeout, and replaces the one that has the name.
void move_dentry(const DentryPointer& dentry, const EntryPath& target);
// prune_dcache_sb and d_prune_aliases: frees the unused dentries that `is_selected` accepts.
void prune_dentries(Machine& machine, const std::function<bool(const Dentry&)>& is_selected);

// d_alloc_parallel: waits until no other thread is looking up the name.
void wait_for_lookup(const EntryPath& entry);
// fuse_iget, d_splice_alias and fuse_change_entry_timeout, for a name that has no positive dentry.
Result<DentryPointer> add_dentry(const EntryPath& entry, const fuse_entry_param& reply,
                                 uint64_t request_version);

// lookup_fast: returns nullptr if there is no valid dentry. Takes no lock.
Result<DentryPointer> find_valid_dentry(const EntryPath& entry, bool is_forced);
// __lookup_slow and lookup_one_qstr_excl. The caller holds the lock of the directory.
Result<DentryPointer> look_up_locked(const EntryPath& entry, bool is_forced);

// link_path_walk: also checks that the caller may search the last directory. `path` is relative to
// the root, and not empty.
Result<EntryPath> walk_to_parent(Machine& machine, std::string_view path, bool is_forced);
// path_lookupat: returns a positive dentry. An empty `path` names the root.
Result<DentryPointer> walk_path(Machine& machine, std::string_view path, bool is_forced);

// retry_estale: a call that fails with ESTALE is repeated once, with `is_forced`.
template <typename Call>
auto retry_if_stale(const Call& call) {
  auto result = call(/*is_forced=*/false);
  return !result && result.error().code == std::errc{ESTALE} ? call(/*is_forced=*/true) : result;
}

}  // namespace epochfs::kernel_model
