#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <tuple>
#include <vector>

#include "client/overlay/overlay_map.h"
#include "fuse/coherence/kernel.h"
#include "fuse/coherence/name_table.h"
#include "fuse/coherence/recalled_ancestors.h"
#include "model/key.h"

namespace epochfs::fuse {

struct KernelInode {
  void record_former_size(uint64_t size_bytes);
  // Whether an append that has not arrived yet can have taken `offset` from the kernel's size.
  [[nodiscard]] bool may_append_at(uint64_t offset) const;
  // The same without the sizes that were replaced before the lock of the inode was last free.
  [[nodiscard]] bool is_recent_size(uint64_t offset) const;
  // Whether such an append can have an offset below the reported size.
  [[nodiscard]] bool may_append_over_data() const;

  uint64_t lookup_count = 0;
  // The keys of its cached names. Some may be outdated or repeated.
  absl::InlinedVector<Key, 1> name_keys;
  uint64_t change_count = 0;     // Local mutations of its data or attributes.
  uint64_t invalidation_id = 0;  // Of the latest invalidation that concerned it.

  // What the kernel has once it applies the latest replies. It ignores the reply to a request that
  // an invalidation or a write overtook, so a new value counts only after a refresh confirms it.
  KernelAttributes reported;
  int64_t reported_time_ns = 0;     // The modification time.
  uint64_t min_size_bytes = 0;      // The kernel's size is not below this.
  uint64_t former_size_filter = 0;  // A Bloom filter of the sizes that a WRITE may still have used.
  ByteRange outdated_sizes;      // Contains those of these sizes that another client has replaced.
  uint64_t access_sequence = 0;  // Of the last request before its permissions or ACL changed.
  uint64_t acl_sequence = 0;     // The same for its ACL, owner or group.
  uint32_t acl_hash = 0;
  uint32_t reported_link_count = 0;  // The kernel subtracts the links that it has removed since.
  uint32_t notification_count = 0;   // Changes at the start and the end of each INVAL_INODE.
  pid_t last_thread_id = 0;          // Received its attributes after the last INVAL_INODE.
  // The thread that has received them with a timeout since the last implicit change. 0 for several.
  std::optional<pid_t> attribute_thread_id;

  uint32_t open_count = 0;
  uint32_t writable_count = 0;
  uint32_t mappable_count = 0;  // Handles that allow a shared writable mapping.
  uint32_t orphan_report_count = 0;
  // While its permissions are unconfirmed, the kernel's copy may grant these of R_OK, W_OK and X_OK
  // to a user who has lost them.
  uint32_t lost_access_mask = 0;
  bool is_directory = false;
  bool is_reported = false;
  bool is_size_confirmed = true;
  bool has_shrunk = false;  // While its size is unconfirmed, the kernel may have a larger one.
  bool are_permissions_confirmed = true;
  bool may_have_old_group = false;   // The kernel may have missed a change of group.
  bool has_attributes = false;       // A reply since the last invalidation let it cache them.
  bool has_extending_write = false;  // The kernel stores its size only at the end of that call.
  bool has_refreshed_size = false;   // The next WRITE may have its offset from an earlier size.
  bool has_pages = false;            // It may have pages that no invalidation in progress covers.
  bool has_refused_pages = false;    // The client could not reserve some of its pages.
  bool lacks_space = false;          // The last such refusal was ENOSPC.
  bool is_write_denied = false;      // The last answer was that the credential may not write it.
  bool has_recalled_name = false;
  bool may_lack_links = false;  // Its access key was recalled while it was open.
  bool may_be_mapped = false;   // It has had a page since it became mappable.
};

// Returns 0 for an object without an access ACL.
[[nodiscard]] uint32_t hash_acl(const proto::Access& access);

// See client::OverlayMap.
struct KernelInodeCodec {
  static client::Row pack_value(KernelInode&& inode);
  static void unpack_value(InodeId inode_id, const client::Row& row, KernelInode& inode);
};

using NamesByDirectory = absl::btree_map<InodeId, std::vector<std::string>>;

// Records the inodes that the kernel knows, and the present and absent names that it may cache.
//
// It keeps no expiry times. The kernel starts a timeout only when the requesting thread runs again,
// and stops it during a suspend, so a name counts as valid until a notification has expired it.
// Performs no I/O. Not thread-safe.
class InodeTable {
 public:
  // Above `max_name_count`, idle files and unused directories are evicted from the kernel. Absent
  // names are evicted above half of that.
  explicit InodeTable(uint64_t max_name_count);

  // Returns nullptr if the kernel does not know the inode. Valid until the inode is forgotten, or
  // until pack_idle_inodes.
  [[nodiscard]] KernelInode* find_inode(InodeId inode_id);
  // The inode is new to the kernel if the result has a `lookup_count` of 1.
  KernelInode& add_lookup(InodeId inode_id, bool is_directory);
  // Returns whether the kernel has forgotten the inode. It never forgets the root.
  bool drop_lookups(InodeId inode_id, uint64_t count);
  // Returns the known inodes that have a key in `range`.
  [[nodiscard]] std::vector<InodeId> list_inodes(const KeyRange& range) const;
  // Whether enough inodes have been used for pack_idle_inodes to have an effect.
  [[nodiscard]] bool is_packing_due() const;
  void pack_idle_inodes();

  // `child_id` is 0 for an absent name. `is_valid` tells whether the reply has a timeout.
  void record_name(InodeId parent_id, std::string_view name, InodeId child_id, bool is_valid,
                   bool is_placeholder = false);
  // Returns the inode that the name had, or 0.
  InodeId remove_name(InodeId parent_id, std::string_view name);
  // The kernel moves a dentry together with its timeout.
  // Returns the inodes that the two names had, or 0 for one that is absent or unknown.
  std::pair<InodeId, InodeId> move_name(InodeId source_parent_id, std::string_view source_name,
                                        InodeId target_parent_id, std::string_view target_name,
                                        bool is_exchange);
  // Returns the target of a name that is valid in the kernel, which is 0 if the name is absent.
  [[nodiscard]] std::optional<InodeId> find_child(InodeId parent_id, std::string_view name);
  // Whether `inode_id` is a directory whose dentry may be under another parent than `parent_id`.
  [[nodiscard]] bool has_other_parent(InodeId inode_id, InodeId parent_id) const;
  // Whether this is the last name that the kernel has received for the directory.
  [[nodiscard]] bool has_alias(InodeId directory_id, InodeId parent_id,
                               std::string_view name) const;
  // Whether a dentry beneath the directory may have one of `names`.
  [[nodiscard]] bool has_name_in_subtree(InodeId directory_id, const std::set<std::string>& names);
  // Returns the inode of the name's dentry, even of an expired one, or 0.
  [[nodiscard]] InodeId get_dentry_child(InodeId parent_id, std::string_view name);
  // Reports that the kernel may not have moved the directory's dentry to its last recorded name.
  void mark_parent_unknown(InodeId directory_id);
  // Returns `top_id`, and the directories whose dentries are beneath it.
  [[nodiscard]] absl::btree_set<InodeId> list_subtree_directories(InodeId top_id) const;
  // Returns the names of their dentries.
  [[nodiscard]] NamesByDirectory list_aliases(const absl::btree_set<InodeId>& directory_ids) const;
  // Returns the directories that may hold a dentry of the inode.
  [[nodiscard]] std::vector<InodeId> list_parent_ids(InodeId inode_id);
  // Returns the directory and the ancestors of its dentry.
  [[nodiscard]] std::vector<InodeId> list_path_ids(InodeId directory_id) const;
  // Whether RecalledAncestors::may_be_closed is true for the directory or one of those ancestors.
  [[nodiscard]] bool may_have_closed_path(InodeId directory_id);
  // Returns the known inodes among `top_ids`, and those that may have a dentry beneath one of them.
  [[nodiscard]] absl::btree_set<InodeId> list_subtree_ids(const absl::btree_set<InodeId>& top_ids);
  // Returns the directory and the known inodes beneath it, children first. Returns none if one of
  // them is open, or if the subtree has too many names.
  [[nodiscard]] std::vector<UnusedInode> list_idle_subtree(InodeId directory_id);
  // Returns the path of the inode's newest dentry, without a leading slash.
  [[nodiscard]] std::optional<std::string> find_path(InodeId inode_id);

  // Each adds valid names to `names`, and records them as expired.
  void expire_names(const KeyRange& range, NamesByDirectory& names);
  // With `includes_expired`, it adds all names of the inode.
  void expire_names_of_inode(InodeId inode_id, bool includes_expired, NamesByDirectory& names);

  // Marks the idle files with an expired name in `range` as unused, because they may be removed.
  // Returns the names in `range` that have been recorded without a timeout since the last call.
  NamesByDirectory release_names(const KeyRange& range);
  // Marks the file as unused if it is idle and has an expired name.
  void release_file(InodeId inode_id, bool is_removed = false);
  [[nodiscard]] std::vector<UnusedInode> take_unused_inodes();
  // Returns absent names that should be expired, after which `confirm_eviction` forgets them.
  [[nodiscard]] NamesByDirectory take_evicted_names();
  void confirm_eviction(InodeId parent_id, const std::vector<std::string>& names);

  // Each reports one OPENDIR or RELEASEDIR.
  void open_directory(InodeId directory_id) { open_directory_ids_.insert(directory_id); }
  void close_directory(InodeId directory_id) { open_directory_ids_.extract(directory_id); }
  [[nodiscard]] bool is_directory_open(InodeId directory_id) const {
    return open_directory_ids_.contains(directory_id);
  }

  [[nodiscard]] RecalledAncestors& get_recalled_ancestors() { return recalled_ancestors_; }
  [[nodiscard]] uint64_t get_inode_count() const { return inodes_.get_value_count(); }
  [[nodiscard]] uint64_t get_name_count() const { return names_.get_name_count(); }

 private:
  // The kernel keeps a directory's dentry after its timeout, and moves it when a lookup finds the
  // directory elsewhere.
  struct DirectoryAlias {
    InodeId parent_id = 0;
    std::string name;
    bool is_parent_unknown = false;
  };

  // Calls `updater` for the names of the inode whose directories the kernel knows.
  void update_names_of_inode(InodeId inode_id, NameTable::Updater updater);
  void release_if_idle(InodeId parent_id, std::string_view name, const CachedName& cached,
                       bool may_drop_name);
  void sweep_names();
  void sweep_directories();

  uint64_t max_name_count_;
  client::OverlayMap<KernelInode, KernelInodeCodec> inodes_;
  NameTable names_;
  absl::flat_hash_map<InodeId, DirectoryAlias> aliases_;
  RecalledAncestors recalled_ancestors_;
  absl::btree_multiset<InodeId> open_directory_ids_;
  Key sweep_key_;
  InodeId sweep_inode_id_ = 0;  // The sweep continues after it.
  uint32_t insertions_since_sweep_ = 0;
  std::vector<UnusedInode> unused_inodes_;
  NamesByDirectory evicted_names_;
};

}  // namespace epochfs::fuse
