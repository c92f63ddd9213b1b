#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>
#include <absl/container/node_hash_map.h>

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "base/units.h"
#include "fuse/coherence/notifier.h"
#include "model/key.h"

namespace epochfs::fuse {

struct KernelInode {
  uint64_t lookup_count = 0;
  uint64_t change_count = 0;  // Local mutations of its data or attributes.
  // The keys of its cached names. Some may be outdated or repeated.
  absl::InlinedVector<Key, 1> name_keys;
  uint32_t open_count = 0;
  uint32_t writer_count = 0;
  uint32_t read_write_count = 0;   // Descriptors that allow a writable shared mapping.
  uint32_t write_back_count = 0;   // Write-backs in progress.
  uint32_t recent_open_count = 0;  // Since the last reply that found it closed.
  bool is_directory = false;
  bool has_attributes = false;    // A reply since the last invalidation let it cache them.
  bool has_long_timeout = false;  // Its attributes may outlast the lease.
  bool has_listing = false;
  bool has_pages = false;  // A page was filled since the last write-back started.

  // The kernel ignores the attributes in the reply to a request that an INVAL_INODE overtook, and
  // then checks permissions against those that it had before.
  bool has_uncertain_access = false;  // Its access key was recalled, and no reply surely applied.
  bool has_uncertain_permissions = false;  // A reply that it may have ignored had new ones.
  uint32_t permission_hash = 0;            // Of the mode and owner in the last reply.
  uint32_t notification_count = 0;
  TimePoint notification_time = TimePoint::min();  // Of the last INVAL_INODE or its effect.
  TimePoint recall_time = TimePoint::min();

  [[nodiscard]] bool may_have_pages() const { return has_pages || write_back_count != 0; }
};

// The dentry of a directory. The kernel keeps it after its timeout, and moves it when a lookup
// finds the directory elsewhere.
struct DirectoryAlias {
  InodeId parent_id = 0;
  std::string name;
};

// The names of one directory that must leave the kernel's cache.
struct StaleNames {
  std::vector<NameNotification> names;
  TimePoint expiry_time;  // When the last of them times out by itself.
};

// What the kernel may have derived from some keys.
struct StaleState {
  std::vector<InodeId> access_ids;        // The inodes whose permissions may change.
  std::vector<InodeNotification> inodes;  // Includes the directories of `live_names`.
  std::vector<InodeId> files_with_pages;
  std::vector<InodeId> open_file_ids;  // The open files whose size may change.
  absl::btree_map<InodeId, StaleNames> live_names;
};

// Records what the kernel may cache: inodes with their lookup counts, and present and absent names
// with their expiry. Performs no I/O. Not thread-safe.
class KernelCache {
 public:
  // Above `max_name_count`, absent names, idle files and unused directories are evicted from the
  // kernel.
  explicit KernelCache(uint64_t max_name_count);

  // Returns nullptr if the kernel does not know the inode. Valid until the next other call.
  [[nodiscard]] KernelInode* find_inode(InodeId inode_id);
  // Returns whether the inode is new to the kernel.
  bool add_lookup(InodeId inode_id, bool is_directory);
  // Returns whether the kernel has forgotten the inode. It never forgets the root.
  bool drop_lookups(InodeId inode_id, uint64_t count);
  void open_file(InodeId inode_id, bool is_read_write);
  void close_file(InodeId inode_id, bool is_read_write);

  // `child_id` is 0 for an absent name.
  void record_name(InodeId parent_id, std::string_view name, InodeId child_id, TimePoint now,
                   TimePoint expiry_time);
  void remove_name(InodeId parent_id, std::string_view name);
  // The kernel moves a dentry together with its timeout.
  void move_name(InodeId source_parent_id, std::string_view source_name, InodeId target_parent_id,
                 std::string_view target_name, bool is_exchange);
  // Returns the alias of `directory_id` if that is under another parent than `parent_id`.
  [[nodiscard]] const DirectoryAlias* find_outdated_alias(InodeId directory_id,
                                                          InodeId parent_id) const;
  // Whether the name of `alias` has since been reported for another object.
  [[nodiscard]] bool is_name_reused(const DirectoryAlias& alias, InodeId directory_id);

  // Returns what must be invalidated for `ranges`, and forgets the names among it.
  [[nodiscard]] StaleState take_stale_state(const std::vector<KeyRange>& ranges, TimePoint now);
  // Returns the names of a directory that are still valid, and records them as expired.
  [[nodiscard]] StaleNames expire_names(InodeId directory_id, TimePoint now);
  // Returns, by directory, names that are harmless but keep the kernel from forgetting a file.
  [[nodiscard]] absl::btree_map<InodeId, std::vector<NameNotification>> take_unused_names();
  // Returns directories that the kernel should forget if it can. Dropping their names instead would
  // make getcwd fail in those that are in use.
  [[nodiscard]] std::vector<InodeId> take_excess_directories();
  // Reports that the kernel has dropped names that take_unused_names returned.
  void confirm_drop(InodeId parent_id, const std::vector<NameNotification>& names);
  [[nodiscard]] bool has_unused_names() const { return !unused_names_.empty(); }
  // Returns the files whose status keys are in `ranges` and that may have dirty mapped pages.
  [[nodiscard]] std::vector<InodeId> find_mapped_files(const std::vector<KeyRange>& ranges) const;

  [[nodiscard]] uint64_t get_inode_count() const { return inodes_.size(); }
  [[nodiscard]] uint64_t get_name_count() const { return names_.size(); }

 private:
  struct CachedName {
    std::string name;
    InodeId child_id = 0;
    TimePoint expiry_time;
    bool is_being_evicted = false;
  };
  // With inline values a node would hold only three names.
  using Names = absl::btree_multimap<Key, std::unique_ptr<CachedName>>;

  [[nodiscard]] Names::iterator find_name(const Key& key, std::string_view name);
  [[nodiscard]] std::unique_ptr<CachedName> take_name(InodeId parent_id, std::string_view name);
  [[nodiscard]] bool is_idle_file(InodeId inode_id);
  void record_name_key(InodeId child_id, const Key& key);
  void record_alias(InodeId parent_id, std::string_view name, InodeId child_id);
  void sweep_names(TimePoint now);
  void sweep_directories();
  void collect_inodes(const KeyRange& range, StaleState& state) const;
  void collect_names_of_inodes(const KeyRange& range, TimePoint now, StaleState& state);
  void collect_name(InodeId parent_id, CachedName cached, TimePoint now, StaleState& state);

  uint64_t max_name_count_;
  absl::node_hash_map<InodeId, KernelInode> inodes_;
  absl::btree_set<InodeId> inode_ids_;  // The keys of `inodes_`, for range queries.
  absl::btree_set<InodeId> read_write_files_;
  Names names_;
  absl::flat_hash_map<InodeId, DirectoryAlias> aliases_;
  Key sweep_key_;
  InodeId sweep_inode_id_ = 0;  // The sweep continues after it.
  uint32_t insertions_since_sweep_ = 0;
  absl::btree_map<InodeId, std::vector<NameNotification>> unused_names_;
  std::vector<InodeId> excess_directory_ids_;
  // The recalled (parent_id, name) pairs of each open file, to be dropped when it is closed.
  absl::flat_hash_map<InodeId, absl::btree_set<std::pair<InodeId, std::string>>> open_file_names_;
};

}  // namespace epochfs::fuse
