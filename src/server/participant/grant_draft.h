#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <memory>
#include <vector>

#include "base/units.h"
#include "model/credential_rights.h"
#include "model/lease_mode.h"
#include "model/range_map.h"
#include "proto/shard.pb.h"
#include "server/participant/shard_object_store.h"

namespace epochfs::server {

// The ranges of a grant under construction, and every record within them. Changes no lease.
class GrantDraft {
 public:
  // No further optional records are added beyond this size.
  static constexpr uint64_t kTargetBytes = 4 * kMiB;
  // Nor once it has read objects of this size, including those that it did not add.
  static constexpr uint64_t kMaxLoadedBytes = 4 * kTargetBytes;
  // A directory with at most this many entries is not split to meet kTargetBytes.
  static constexpr uint64_t kSmallDirectoryEntryCount = 1024;

  // Omits the inline data and the attribute values that `rights` may not read.
  GrantDraft(const ShardObjectStore& store, CredentialRights rights)
      : store_(store), rights_(rights) {}

  // Applies AcquireRequest.optional_limit_bytes.
  void limit_optional_records(uint64_t limit_bytes) {
    target_bytes_ = limit_bytes != 0 && limit_bytes < kTargetBytes ? limit_bytes : kTargetBytes;
  }

  // Returns the inode record with the entries added so far, or null if the object does not exist.
  // The pointer is valid until move_objects.
  const proto::Object* load_object(InodeId inode_id);

  // Adds `range`, which lies within one object. After `entry_limit` new entries, or beyond
  // kTargetBytes, the range ends before the next position that has an entry.
  void add_range(KeyRange range, LeaseMode mode, uint64_t entry_limit);
  // Answers the next of the request's known objects. Of an unchanged one, add_range adds no
  // records.
  void add_known_object(InodeId inode_id, bool is_unchanged);
  // Adds a range that contains no record.
  void add_vacant_range(const KeyRange& range, LeaseMode mode);

  [[nodiscard]] const RangeMap<LeaseMode>& get_modes() const { return modes_; }
  [[nodiscard]] uint64_t get_record_count() const { return record_count_; }
  [[nodiscard]] uint64_t get_size_bytes() const { return size_bytes_; }
  [[nodiscard]] uint64_t get_loaded_bytes() const { return loaded_bytes_; }
  [[nodiscard]] bool is_full() const {
    return size_bytes_ >= target_bytes_ || loaded_bytes_ >= kMaxLoadedBytes;
  }

  // Moves the records into `reply.objects`.
  void move_objects(proto::AcquireReply& reply);

 private:
  struct LoadedObject {
    std::unique_ptr<proto::Object> object;  // Null if it does not exist.
    bool is_added = false;
    bool is_omitted = false;
    bool are_entries_sorted = true;
  };

  LoadedObject& get_loaded_object(InodeId inode_id);
  // Returns the end of the prefix of `range` whose entries are all in the draft.
  Key add_entries(LoadedObject& loaded, const KeyRange& range, uint64_t entry_limit);

  const ShardObjectStore& store_;
  CredentialRights rights_;
  absl::btree_map<InodeId, LoadedObject> objects_;
  RangeMap<LeaseMode> modes_;
  std::vector<bool> is_unchanged_;
  uint64_t record_count_ = 0;
  uint64_t target_bytes_ = kTargetBytes;
  uint64_t size_bytes_ = 0;
  uint64_t loaded_bytes_ = 0;
};

}  // namespace epochfs::server
