#pragma once

#include <cstdint>
#include <optional>

#include "base/units.h"
#include "client/overlay/page_reservation.h"
#include "client/store/entry_table.h"
#include "model/identifiers.h"
#include "model/key.h"
#include "proto/model.pb.h"

namespace epochfs::client {

struct PendingChange;

// The cached records of one object. ObjectCache keeps each record only while its key is leased.
// An idle object is stored as a packed row; see InodeCodec.
struct Inode {
  InodeId inode_id = 0;
  bool has_access = false;
  bool has_status = false;
  // The lease on the status only permits entry changes. StatusSnapshots has the real status.
  bool is_hot = false;
  // This session dropped the last link and reference. Kept until that is committed.
  bool is_destroyed = false;
  // It arrived with a prefetch, and no operation has used it yet.
  bool is_prefetched = false;
  // Until then the session that created the object may lock all of it without a request.
  bool has_sent_lock_request = false;
  proto::Access access;
  proto::Status status;
  EntryTable entries;
  uint64_t access_bytes = 0;  // The memory accounted for `access`.

  Sequence last_change_sequence = 0;
  PendingChange* pending_change = nullptr;  // Owned by the open epoch.
  Sequence creation_sequence = 0;           // 0 unless this session created the object.

  // Of the latest part of a listing that reached the client.
  uint64_t listing_position = 0;
  // The number of cached entries when they outgrew the cache, or 0.
  uint64_t trimmed_entry_count = 0;

  // Equals ObjectCache::get_pin_generation() while this directory and its ancestors are known to
  // be held in modes that survive expiry.
  uint64_t pin_generation = 0;
  // Until then an exclusive lease is used without asking for an edge-backed one.
  std::optional<TimePoint> backing_retry_time;

  // See Operation::reserve_pages. ObjectCache owns it, also while the object is packed.
  PageReservation* page_reservation = nullptr;

  [[nodiscard]] bool is_directory() const { return access.type() == proto::FILE_TYPE_DIRECTORY; }
  // Whether the directory's entries have outgrown the cache, and it has not shrunk much since.
  [[nodiscard]] bool is_oversized() const {
    return trimmed_entry_count != 0 && status.entry_count() >= trimmed_entry_count / 2;
  }
  [[nodiscard]] bool is_orphan() const { return has_access && access.parent_ids().empty(); }
  // Returns 0 for the root, for an orphan, and if the access record is not cached.
  [[nodiscard]] InodeId get_parent_id() const {
    return has_access && !is_orphan() && inode_id != kRootInodeId ? access.parent_ids(0) : 0;
  }
  [[nodiscard]] EntryTarget get_entry(const EntryName& name) const {
    return entries.get_target(name);
  }
};

}  // namespace epochfs::client
