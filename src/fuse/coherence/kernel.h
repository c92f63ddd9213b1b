#pragma once

#include <sys/types.h>

#include <cstdint>
#include <filesystem>
#include <functional>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "model/file_allocation.h"
#include "model/identifiers.h"
#include "runtime/runtime.h"

namespace epochfs::fuse {

// The attributes that the kernel uses from its own copy, even after a GETATTR whose reply it has
// ignored.
struct KernelAttributes {
  uint64_t size_bytes = 0;
  uint32_t mode = 0;  // Without the file type.
  uint32_t user_id = 0;
  uint32_t group_id = 0;
  // The link count that a refresh must reach, or 0. In its result, the kernel's count up to that.
  uint32_t min_link_count = 0;

  [[nodiscard]] bool has_same_permissions(const KernelAttributes& other) const {
    return mode == other.mode && user_id == other.user_id && group_id == other.group_id;
  }
  friend bool operator==(const KernelAttributes&, const KernelAttributes&) = default;
};

// An inode that the kernel should forget. Before Linux 6.18 that needs the name of a dentry, whose
// drop makes /proc show the file as deleted.
struct UnusedInode {
  InodeId inode_id = 0;
  InodeId parent_id = 0;  // 0 unless it is a file that is removed or beyond the memory limit.
  std::string name;
};

// Where a system call that waits for the attributes of a directory may be.
enum class SystemCallKind : uint8_t {
  kRunning,          // The thread is not asleep, so its system call cannot be read yet.
  kUnknown,          // The thread has exited or may not be inspected.
  kPathWalk,         // It holds no lock, and may use a dentry of the directory next.
  kOutsidePathWalk,  // It may hold the lock of the directory, and starts no lookup in it.
};

// What a system call that requests the capabilities of a file does to its data.
enum class DataChange : uint8_t { kUnknown, kNone, kAtOffset, kAppend, kAtOffsetOrAppend };

struct SystemCall {
  pid_t thread_id = 0;
  SystemCallKind kind = SystemCallKind::kUnknown;
  bool is_chown = false;
  bool is_seek = false;  // It is lseek, which holds the lock of the inode during its GETATTR.
  DataChange data_change = DataChange::kUnknown;
  std::optional<bool> has_direct_flag;  // O_DIRECT of the descriptor that it writes, if known.
  bool is_write = false;     // It is write, io_submit or a similar call, and so no truncation.
  uint64_t write_bytes = 0;  // The count of a write or pwrite.
  bool is_faulting = false;  // Its stack shows a page fault.
  // Its stack shows the truncate_pagecache_range of a write or fallocate on FUSE.
  bool is_zeroing_pages = false;
  bool is_waiting_for_inode_lock = false;  // False if its wait function has other uses too.
  bool may_rename = false;  // It may be looking up the source or the target of a rename.
  // It may be looking up the new name of a mkdir, mknod, symlink, link or bind. The kernel does not
  // restart it if that lookup fails.
  bool may_create_entry = false;
  bool is_stat = false;  // It returns the attributes in the reply, and uses no copy of the size.
  // It is a stat, or adds, removes or renames an entry. It keeps no directory that it finds.
  bool accepts_placeholder = false;
  bool is_lock_free = false;  // It holds the lock of no directory while it waits for a GETATTR.
  // It is read, sendfile or a similar call, and not known to be handling a page fault.
  bool is_read = false;
  bool has_buffer = false;           // That call can fault in the buffer that receives its data.
  std::optional<InodeId> source_id;  // The inode number of the file that it reads, if known.
  std::string registers;             // Identifies the call across its restart.

  friend bool operator==(const SystemCall&, const SystemCall&) = default;
};

// The range that covers every page of a file.
inline constexpr ByteRange kAllPages{0, UINT64_MAX};

// As the only element of `thread_ids`, it stands for every thread that the daemon can see.
inline constexpr pid_t kAllThreads = -1;

// The effects of Coherence on the kernel. Methods follow the threading rule of the mount's Runtime
// and return at once. Each `on_done` runs as a later task. No effect waits for another effect.
//
// A method with `thread_ids` first waits until the replies made so far are written, and until each
// of those threads has applied its reply or is asleep.
class Kernel {
 public:
  using InodeListCallback = std::function<void(std::vector<InodeId>)>;
  using AttributeCallback = std::function<void(std::optional<KernelAttributes>)>;
  using DataCallback = std::function<void(const std::string&)>;
  using PathListCallback = std::function<void(const std::vector<std::string>&)>;
  using PathCallback = std::function<void(InodeId found_id, Task close_path)>;

  virtual ~Kernel() = default;

  // Sends INVAL_INODE, which takes effect before this method returns.
  virtual void invalidate_inode(InodeId inode_id) = 0;

  // Sends INVAL_INODE for each of `inode_ids`, which may be empty, and never waits for a request.
  // `on_done` receives the inodes that the kernel did not have.
  virtual void invalidate_inodes(std::vector<InodeId> inode_ids, std::vector<pid_t> thread_ids,
                                 InodeListCallback on_done) = 0;

  // Writes back and drops the pages in `ranges`. Waits for each READ or WRITE that has locked one
  // of them. If `may_be_dirty`, it also waits until the queued write-back requests have arrived.
  virtual void invalidate_pages(InodeId inode_id, std::vector<ByteRange> ranges, bool may_be_dirty,
                                std::vector<pid_t> thread_ids, Task on_done) = 0;

  // Starts the write-back of all dirty pages, and drops none. That opens the file, whose requests
  // must not wait. `on_done` receives false if the file cannot be opened or reports an error.
  virtual void write_back_pages(InodeId inode_id, std::function<void(bool)> on_done) = 0;

  // Reads the page cache up to the kernel's size or the first missing page. Takes no page lock.
  virtual void read_cached_data(InodeId inode_id, ByteRange range, std::vector<pid_t> thread_ids,
                                DataCallback on_done) = 0;

  // Keeps the dentries, and makes their next use send a LOOKUP. Waits for each request that holds
  // the lock of the directory.
  virtual void expire_names(InodeId parent_id, std::vector<std::string> names, Task on_done) = 0;
  // Unhashes the dentries instead, which detaches the mounts beneath them.
  virtual void drop_names(uint64_t parent_node_id, std::vector<std::string> names,
                          Task on_done) = 0;

  // Acquires and releases the lock of an inode. The result tells whether the effect is asleep on
  // that lock, so that `on_done` will follow its current holder.
  virtual std::function<bool()> pass_inode_lock(InodeId inode_id, Task on_done) = 0;

  // Makes the kernel forget those of `inodes` that nothing uses. Mount points count as used.
  virtual void release_inodes(std::vector<UnusedInode> inodes) = 0;

  // Raises the kernel's size of a regular file to at least `size_bytes`, which must be positive. It
  // changes no page, and takes effect even during a write or a truncation. Never waits for a page.
  virtual void raise_size(InodeId inode_id, uint64_t size_bytes, Task on_done) = 0;

  // Reads the kernel's copy of the attributes of an inode that `thread_id` is using. If that
  // differs from `expected`, it makes the kernel send a GETATTR, and reads the copy again after the
  // reply. Never waits for a page. `on_done` receives nothing if the inode cannot be reached.
  // `on_returned` follows it, once the kernel has also dropped the pages for that reply.
  virtual void refresh_attributes(InodeId inode_id, pid_t thread_id,
                                  const KernelAttributes& expected, AttributeCallback on_done,
                                  Task on_returned) = 0;

  // Looks up `path`, which is relative to the root of the mount, until the result is not ESTALE.
  // `found_id` is 0 after an error. The inode stays open until `close_path` runs.
  virtual void look_up_path(std::string path, PathCallback on_done) = 0;
  // `on_done` receives those path arguments of `call` that the daemon can read.
  virtual void read_arguments(const SystemCall& call, PathListCallback on_done) = 0;
  // Looks up each path argument of `call` once. `on_done` receives whether a result was ESTALE.
  virtual void look_up_arguments(const SystemCall& call, std::function<void(bool)> on_done) = 0;
  // Runs `work` on another thread. It may use the memory of a caller, and so wait for a page fault.
  virtual void run_inspection(Task work, Task on_done) = 0;

  // Returns the path of each mount point that may be within this mount. Reads the mount table
  // of every namespace, so it is for run_inspection.
  [[nodiscard]] virtual std::set<std::filesystem::path> list_mount_point_paths() const = 0;
  [[nodiscard]] virtual uint64_t get_node_id(InodeId inode_id) const = 0;
  // Whether a direct handle allows shared mappings, as it does from Linux 6.6 on.
  [[nodiscard]] virtual bool has_direct_mappings() const = 0;
  // Whether the requests of this thread come from one of these effects.
  [[nodiscard]] virtual bool is_own_thread(pid_t thread_id) const = 0;
  // Whether the thread is in the open of write_back_pages.
  [[nodiscard]] virtual bool is_opening_file(pid_t thread_id) const = 0;
  // Whether the GETATTR of the thread provably serves only a permission check.
  [[nodiscard]] virtual bool is_checking_permission(pid_t thread_id) const = 0;
  [[nodiscard]] virtual SystemCall read_system_call(pid_t thread_id) const = 0;
};

}  // namespace epochfs::fuse
