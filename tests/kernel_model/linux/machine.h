#pragma once

#include <sys/stat.h>

#include <cerrno>
#include <cstdint>
#include <functional>
#include <list>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "kernel_model/linux/fuse_connection.h"
#include "kernel_model/linux/scheduler.h"
#include "model/file_allocation.h"
#include "model/identifiers.h"

// The state of one kernel with one FUSE mount. The comments in this directory name the functions of
// Linux whose behavior they describe. The mount has the options that the daemon negotiates:
// default_permissions, ASYNC_READ, AUTO_INVAL_DATA, PARALLEL_DIROPS and
// READDIRPLUS_AUTO, and no WRITEBACK_CACHE or ATOMIC_O_TRUNC. A shared_ptr stands for a reference
// count.
namespace epochfs::kernel_model {

inline constexpr uint64_t kPageBytes = 4 * kKiB;

// The Linux versions at which a modeled behavior changes, as 100 * major + minor.
inline constexpr int kOldestVersion = 601;
inline constexpr int kExpireOnlyVersion = 602;      // FUSE_EXPIRE_ONLY.
inline constexpr int kDirectMappingsVersion = 606;  // FUSE_DIRECT_IO_ALLOW_MMAP.
inline constexpr int kFastCreateVersion = 612;      // O_CREAT first tries lookup_fast.
// The fixes that Linux 6.12.124 has and 6.1.197 lacks.
inline constexpr int kStableFixesVersion = 612;
inline constexpr int kNoTemporaryPagesVersion = 616;  // A page is under write-back until the reply.
inline constexpr int kPruneVersion = 618;             // FUSE_NOTIFY_PRUNE.

// The groups of bits in fuse_inode::inval_mask.
inline constexpr uint32_t kPermissionFields = 1;
inline constexpr uint32_t kSizeField = 2;
inline constexpr uint32_t kTimeFields = 4;
inline constexpr uint32_t kAllFields = kPermissionFields | kSizeField | kTimeFields;

struct Machine;
struct Dentry;
struct Inode;
using InodePointer = std::shared_ptr<Inode>;
using DentryPointer = std::shared_ptr<Dentry>;

// The stores that made a page dirty, and the result of their write-back.
struct StoreGroup {
  std::string description;
  // The case of README.md in which the daemon has no means to keep the stores.
  bool lacks_lease = false;
  int error_number = 0;
  // FuseConnection::recovery_count when the write-back was sent, and at the reply.
  uint64_t first_recovery_count = 0;
  uint64_t last_recovery_count = 0;
};

// A store into a page that fuse_send_write_pages has marked invalid. It is checked unless
// fuse_read_folio discards it, which runs `on_discard`.
struct UnprotectedStore {
  std::shared_ptr<StoreGroup> group;
  std::function<void()> on_discard;
};

struct Page {
  uint64_t index = 0;
  std::string data = std::string(kPageBytes, '\0');
  bool is_valid = false;  // PG_uptodate.
  bool is_locked = false;
  bool is_dirty = false;
  bool is_removed = false;
  std::shared_ptr<StoreGroup> stores;  // Those that last made it dirty.
  bool is_being_written = false;  // It is valid only through a write whose WRITE has no reply yet.
  bool has_withdrawn_write = false;  // A fatal signal kept its WRITE from the daemon.
  // The file offset from which it has zeros that the daemon cannot keep a read from copying.
  uint64_t padding_offset = UINT64_MAX;
  // The mappings that have a page table entry for it, and those whose entry is writable.
  std::set<uint64_t> reader_ids;
  std::set<uint64_t> writer_ids;
};
using PagePointer = std::shared_ptr<Page>;

// A fuse_file. Its destructor sends RELEASE.
struct Handle {
  Handle(InodePointer file_inode, const fuse_file_info& reply, int open_flags);
  Handle(const Handle&) = delete;
  Handle& operator=(const Handle&) = delete;
  ~Handle();

  InodePointer inode;
  fuse_file_info info;  // The reply to the OPEN, with the flags of open(2).
};
using HandlePointer = std::shared_ptr<Handle>;

// A fuse_writepage_args.
struct WriteBack {
  uint64_t page_index = 0;
  std::string data;
  HandlePointer handle;
  std::shared_ptr<StoreGroup> stores;
  bool is_sent = false;
};

// A fuse_inode. Its destructor is fuse_evict_inode, which sends FORGET.
struct Inode : std::enable_shared_from_this<Inode> {
  Inode(Machine& owner, const struct stat& initial_attributes)
      : machine(owner), id(initial_attributes.st_ino), attributes(initial_attributes) {}
  Inode(const Inode&) = delete;
  Inode& operator=(const Inode&) = delete;
  ~Inode();

  [[nodiscard]] bool is_directory() const { return S_ISDIR(attributes.st_mode); }
  [[nodiscard]] uint64_t get_size_bytes() const { return attributes.st_size; }

  Machine& machine;
  InodeId id;
  uint64_t lookup_count = 0;
  Semaphore lock;  // i_rwsem.

  struct stat attributes;
  uint64_t attribute_version = 0;
  uint64_t expiry_tick = 0;
  uint32_t invalid_mask = 0;
  bool is_size_unstable = false;  // FUSE_I_SIZE_UNSTABLE.

  std::map<uint64_t, PagePointer> pages;
  std::list<WriteBack> write_backs;
  bool is_write_back_blocked = false;                // FUSE_NOWRITE.
  std::vector<std::weak_ptr<Handle>> write_handles;  // Those with a shared writable mapping.
  int write_back_error = 0;
  bool has_sent_write = false;  // A cached WRITE has reached the daemon and has no reply yet.
  // During a write whose GETXATTR a fatal signal has withdrawn.
  bool has_unannounced_write = false;
  std::vector<UnprotectedStore> unprotected_stores;
  std::set<pid_t> padding_reader_ids;  // Their current read has passed a Page::padding_offset.

  std::weak_ptr<Dentry> directory_alias;
  bool is_dead = false;  // S_DEAD.
};

struct Dentry {
  uint64_t id = 0;
  DentryPointer parent;
  std::string name;
  InodePointer inode;  // Null for a negative dentry.
  uint64_t expiry_tick = 0;
};

// The id of the parent dentry, and the name.
using DentryKey = std::pair<uint64_t, std::string>;

struct Machine {
  Machine(SimulatedWorld& world, uint32_t index, int kernel_version,
          const SchedulerOptions& options);
  ~Machine();

  int version;
  Scheduler scheduler;
  FuseConnection connection{scheduler};

  std::vector<std::shared_ptr<StoreGroup>> lost_stores;
  bool has_open_requests = true;   // The negation of fuse_conn::no_open.
  uint64_t attribute_version = 1;  // fuse_conn::attr_version.
  uint64_t last_object_id = 0;     // Numbers dentries and mappings.
  std::map<InodeId, std::weak_ptr<Inode>> inodes;
  DentryPointer root;
  std::map<DentryKey, DentryPointer> dentries;  // The hashed ones.
  std::set<DentryKey> names_in_lookup;          // d_alloc_parallel.
  Semaphore rename_lock;                        // s_vfs_rename_mutex.
};

}  // namespace epochfs::kernel_model
