#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "base/units.h"
#include "client/client_status.h"
#include "client/file_lock.h"
#include "model/file_allocation.h"
#include "model/identifiers.h"
#include "model/space.h"
#include "proto/model.pb.h"

namespace epochfs::client {

// The error of a call that must wait. Such a call has changed nothing, unless it is pending; see
// Operation::get_pending_mutation.
inline constexpr std::errc kWouldBlock = std::errc::operation_would_block;
// The error of a check that met a suspended lock; see Operation::wait_for_lock_reclaim.
inline constexpr std::errc kLockSuspended = std::errc::connection_already_in_progress;

// Limit on the data of one read or write.
inline constexpr uint64_t kMaxTransferBytes = 8 * kMiB;
// See Operation::reserve_write.
inline constexpr uint64_t kUnknownWriteBytes = kMiB;

// Points into the cache. Valid until the next mutation or the end of the attempt.
struct InodeView {
  InodeId inode_id = 0;
  const proto::Access* access = nullptr;
  const proto::Status* status = nullptr;
  // False for a snapshot. No recall ends the validity of its status, so it must not be cached.
  bool is_status_leased = true;

  [[nodiscard]] uint64_t get_link_count() const;
  // For a symlink, the length of its target.
  [[nodiscard]] uint64_t get_size_bytes() const;
};

// A mutation that is applied, and what its call returns after the commit.
struct PendingMutation {
  SessionId session_id = 0;
  Sequence sequence = 0;
  std::optional<InodeView> inode;
  uint64_t write_offset = 0;
};

// A listing treats the positions in buckets of this size, of which there are just under 2^31.
inline constexpr uint64_t kListingBucketSize = (uint64_t{1} << 31U) + 64;

struct EntryView {
  std::string_view name;
  InodeId child_id = 0;
  proto::FileType child_type = proto::FILE_TYPE_UNSPECIFIED;
  uint64_t position = 0;  // At least kFirstEntryPosition, and a function of the name alone.
  bool is_last_in_bucket = false;
  bool is_last_at_position = true;  // Entries with equal positions are ordered by name.
};

struct CreateOptions {
  proto::FileType type = proto::FILE_TYPE_REGULAR;
  uint32_t mode = 0644;  // With the umask applied.
  uint32_t user_id = 0;
  uint32_t group_id = 0;  // A set-group-id parent overrides it.
  std::string_view symlink_target;
  uint64_t device_number = 0;
  std::vector<proto::ExtendedAttribute> extended_attributes;  // Ascending by name.
};

// As a time in AttributeChanges, selects the time of the mutation.
inline constexpr int64_t kCurrentTime = INT64_MIN;

struct ExtendedAttributeChange {
  std::string_view name;
  std::optional<std::string_view> value;  // Absent to remove the attribute.
};

struct AttributeChanges {
  std::optional<uint32_t> mode;
  std::optional<uint32_t> user_id;
  std::optional<uint32_t> group_id;
  // Also sets the modification time, unless that is given.
  std::optional<uint64_t> size_bytes;
  std::optional<int64_t> access_time_ns;
  std::optional<int64_t> modification_time_ns;
  std::optional<ExtendedAttributeChange> extended_attribute;
};

enum class RenameMode : uint8_t { kReplace, kNoReplace, kExchange };

// An entry that a removal or a rename is about to change.
struct ChangedEntry {
  InodeId parent_id = 0;
  std::string_view name;
  std::optional<InodeView> child;  // Absent for a new target of a rename.
  InodeId new_parent_id = 0;       // 0 unless `child` is moved.
};

struct WriteOptions {
  bool is_append = false;           // Write at the end of the file instead of at `offset`.
  uint32_t mode_bits_to_clear = 0;  // Set-id bits that the write removes.
  // The data comes from reserved pages. The write never extends the file, and waits for no lease.
  bool is_write_back = false;
};

// The modes of fallocate.
struct AllocationOptions {
  bool is_zeroing = false;   // Remove the data in the range.
  bool is_reserving = true;  // Charge the space for writing the range to the file.
  bool keeps_size = false;
  uint32_t mode_bits_to_clear = 0;  // As in WriteOptions.
};

struct DataRange {
  InodeId inode_id = 0;
  uint64_t offset = 0;
  uint64_t size_bytes = 0;
};

inline constexpr size_t kMaxPrefetchRangeCount = 512;

struct SpaceUsage {
  Space capacity;
  Space used;
  bool is_disk_full = false;  // A server of the home shard accepts no new data.
};

// The file system calls available to one attempt; see Client::run_operation. Calls never block, and
// all calls of one attempt see one state. They check the rights of the client's credential, but not
// those of a calling process. Errors are those of the corresponding system calls, and ESTALE for an
// inode id that no longer exists. As a parent, such an id behaves like a removed directory. While
// discarded epochs are unacknowledged, EIO replaces that, and also answers a lookup of a name that
// they changed and any use of an object to which they had granted a permission.
class Operation {
 public:
  // Returns whether the listing continues.
  using EntryVisitor = std::function<bool(const EntryView&)>;
  using EntryCheck = std::function<Result<void>(const ChangedEntry&)>;

  virtual ~Operation() = default;

  // Whether an earlier attempt of this operation had to wait.
  [[nodiscard]] virtual bool has_waited() const = 0;
  // Whether a call of this attempt waits for a lease or for space, which other clients may hold.
  [[nodiscard]] virtual bool depends_on_other_clients() const = 0;
  // Whether a call of this attempt waits for space.
  [[nodiscard]] virtual bool is_waiting_for_space() const { return false; }

  // Not null from the call of a pending mutation on, and throughout the following attempt.
  //
  // A mutation is pending if it must be committed or saved before it returns; see LeaseCheck.
  // Its call fails with kWouldBlock. The next attempt runs after that and must repeat the
  // same calls, which get the same answers, while the mutation returns its result. If the session
  // ends without the commit, the operation starts again instead. Cancelling does not undo the
  // mutation.
  [[nodiscard]] virtual const PendingMutation* get_pending_mutation() const = 0;

  // Lets get_attributes, get_access_attributes and look_up_entry leave the lease on a status to a
  // client that is changing the object, in this attempt. Such a status is that of an
  // instant during the operation, which can precede the state that the other calls see. Likewise,
  // list_entries may then visit a snapshot from after the listing's call for the first position.
  virtual void set_status_lease_optional(bool /*is_optional*/) {}
  // Makes a mutation in this attempt pending until it is saved.
  virtual void require_save() {}
  // Whether the latest list_entries has visited a snapshot, which must not be cached.
  [[nodiscard]] virtual bool has_listed_snapshot() const { return false; }
  // In this attempt, a removal or rename calls `check` for each of its entries once nothing else
  // can fail it, and returns the first error. `check` may call the methods that only read.
  virtual void set_entry_check(const EntryCheck& /*check*/) {}

  // Sees every change that returned before the operation started. For a hot object that takes a
  // round trip.
  virtual Result<InodeView> get_attributes(InodeId inode_id) = 0;
  // For a permission check or the size of a file. The times and entry counts in a status that is
  // not leased may be outdated, as in look_up_entry.
  virtual Result<InodeView> get_access_attributes(InodeId inode_id) = 0;
  // Unlike get_attributes, it does not conflict with another client's changes within a directory.
  virtual Result<const proto::Access*> get_access(InodeId inode_id) = 0;
  // Fails with EACCES unless the credential has `mask`, which combines R_OK, W_OK and X_OK. It may
  // read and execute the same files.
  virtual Result<void> authorize_access(InodeId /*inode_id*/, uint32_t /*mask*/) { return {}; }
  virtual Result<InodeView> look_up_entry(InodeId parent_id, std::string_view name) = 0;
  // Visits entries whose position is at least `first_position`, ascending, without "." and "..".
  // It may stop early, but visits none only at the end of the directory. The visitor may call
  // peek_attributes.
  virtual Result<void> list_entries(InodeId directory_id, uint64_t first_position,
                                    const EntryVisitor& visitor) = 0;
  // Returns the attributes if they are cached. Never makes the operation wait.
  virtual std::optional<InodeView> peek_attributes(InodeId inode_id) = 0;
  // Returns fewer than `size_bytes` only at the end of the file.
  virtual Result<std::string> read_data(InodeId inode_id, uint64_t offset, uint64_t size_bytes) = 0;
  // Asks the shard which blocks of the range are committed, also beyond the holes that a status
  // lists. Returns ascending indexes, as of an instant between two attempts. One call per
  // operation. Fails with E2BIG if they exceed kMaxReadBytes, and with ENOLCK if the lease was lost
  // meanwhile.
  virtual Result<std::vector<uint64_t>> list_stored_blocks(InodeId /*inode_id*/,
                                                           uint64_t /*first_index*/,
                                                           uint32_t /*block_count*/) {
    return make_error(std::errc::operation_not_supported,
                      "list_stored_blocks cannot follow a mutation");
  }
  // Guarantees that a write-back of the range succeeds, until Client::release_pages or the end of
  // the session: it takes the exclusive lease and holds the space. It is no mutation. The
  // UpperCache must drop the pages of the file in write_back_ranges.
  virtual Result<void> reserve_pages(InodeId inode_id, uint64_t offset, uint64_t size_bytes) = 0;
  // The same for the part below the file's size of a write that the UpperCache is about to copy
  // into its pages. It loads no block. Without `range`, it holds the space for kUnknownWriteBytes
  // at any offset, until the next call for the file.
  virtual Result<void> reserve_write(InodeId inode_id, const std::optional<ByteRange>& range) = 0;
  // Fetches the ranges into the cache once, without those that are not part of a readable file.
  // Together they may cover the `prefetch_bytes` of the result, which a call without ranges
  // returns.
  virtual Result<CacheCapacity> prefetch_data(std::span<const DataRange> ranges) = 0;
  // Up to a second old, but it covers the latest flush_mutations.
  virtual Result<SpaceUsage> get_space_usage() = 0;

  // Each mutation is atomic. An attempt makes at most one, and no call that can wait after it. A
  // change of a file's data or size removes its file capabilities.
  virtual Result<InodeView> create_object(InodeId parent_id, std::string_view name,
                                          const CreateOptions& options) = 0;
  virtual Result<InodeView> link_object(InodeId inode_id, InodeId parent_id,
                                        std::string_view name) = 0;
  virtual Result<void> unlink_file(InodeId parent_id, std::string_view name) = 0;
  virtual Result<void> remove_directory(InodeId parent_id, std::string_view name) = 0;
  virtual Result<void> rename_entry(InodeId source_parent_id, std::string_view source_name,
                                    InodeId target_parent_id, std::string_view target_name,
                                    RenameMode mode) = 0;
  virtual Result<InodeView> set_attributes(InodeId inode_id, const AttributeChanges& changes) = 0;
  // Writes all of `data` or nothing. Returns the offset of its first byte.
  virtual Result<uint64_t> write_data(InodeId inode_id, uint64_t offset, std::string_view data,
                                      const WriteOptions& options) = 0;
  virtual Result<void> allocate_range(InodeId inode_id, uint64_t offset, uint64_t size_bytes,
                                      const AllocationOptions& options) = 0;

  // Commits the earlier mutations, and succeeds once the other clients that watch these objects
  // have their current owners and paths. It delays no recall.
  virtual Result<void> update_watchers(std::span<const InodeId> /*inode_ids*/) { return {}; }

  // Tests or sets an advisory lock, whose mode is not NONE. Returns a lock that conflicts with it,
  // on any client. See Client::unlock_range.
  virtual Result<std::optional<FileLock>> lock_range(const FileLock& lock, LockAction action) = 0;
  // Makes the operation wait until the suspended locks are reclaimed or lost, and returns the error
  // of this attempt. A replayed mutation cannot wait.
  virtual tl::unexpected<Error> wait_for_lock_reclaim() {
    return make_error(std::errc::io_error, "a lock is suspended");
  }

  // Succeeds once every mutation before the operation's first such call is saved: synced on a
  // majority of edges, or committed. Fails with EIO while discarded epochs are unacknowledged.
  virtual Result<void> save_mutations() = 0;
  // The same, but waits for the commit in the datacenter.
  virtual Result<void> flush_mutations() = 0;
};

}  // namespace epochfs::client
