#pragma once

#include <absl/container/btree_map.h>

#include <array>
#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <utility>
#include <vector>

#include "client/cache/block_cache.h"
#include "client/overlay/inode_codec.h"
#include "client/overlay/overlay_map.h"
#include "client/store/retention_counts.h"
#include "model/lease_mode.h"
#include "model/range_map.h"

namespace epochfs::client {

// The leases that a session uses, and every record under them. A key that is readable here and has
// no record does not exist. The servers may know of more leases than this cache remembers.
class ObjectCache {
 public:
  ObjectCache(BlockCache& blocks, PrefetchCounters& counters, uint64_t limit_bytes);

  [[nodiscard]] const RangeMap<LeaseMode>& get_leases() const { return leases_; }
  [[nodiscard]] LeaseMode get_mode(Key key) const { return find_run(key).mode; }
  [[nodiscard]] LeaseMode get_weakest_mode(const KeyRange& range) const;
  // Changes whenever a lease is weakened or a directory moves. Never 0.
  [[nodiscard]] uint64_t get_pin_generation() const { return pin_generation_; }
  void advance_pin_generation() { ++pin_generation_; }

  // Unpacks the object. Returns null for a destroyed one. The result is valid until the next
  // pack_idle_objects, and while it has a pending change.
  [[nodiscard]] Inode* find_inode(InodeId inode_id) const;
  // For walks over many objects: it leaves the object packed. Its next call invalidates the result.
  [[nodiscard]] const Inode* peek_inode(InodeId inode_id) const;
  // Each visits the objects with a key in `range`, destroyed ones too. This one leaves them packed,
  // so a reference is valid only during its visit.
  void visit_inodes(const KeyRange& range, const std::function<void(const Inode&)>& visitor) const;
  void visit_inode_ids(const KeyRange& range, const std::function<void(InodeId)>& visitor) const;
  void update_inodes(const KeyRange& range, const std::function<void(Inode&)>& updater);

  [[nodiscard]] const std::map<InodeId, PageReservation>& get_page_reservations() const {
    return page_reservations_;
  }
  // Keeps an existing reservation.
  void add_page_reservation(Inode& inode) {
    inode.page_reservation = &page_reservations_[inode.inode_id];
    blocks_.retain_stored_lengths(inode);
  }
  void erase_page_reservation(Inode& inode);

  // Reports that an operation uses the object.
  void record_use(Inode& inode) {
    retention_.set_count(inode.inode_id, inode.is_directory() ? RetentionCounts::kMaxCount : 1);
    counters_.used_object_count += std::exchange(inode.is_prefetched, false) ? 1 : 0;
  }
  // Makes eviction prefer the files that were used already.
  void extend_retention(const Inode& inode) {
    retention_.set_count(inode.inode_id, RetentionCounts::kMaxCount);
  }

  // Adds `granted`, and those records of `objects` that it makes readable. Objects without a
  // key in `required` count as prefetched. Calls pack_idle_objects.
  void install_grant(const RangeMap<LeaseMode>& granted, const RangeMap<LeaseMode>& required,
                     google::protobuf::RepeatedPtrField<proto::Object>& objects);
  // Weakens the leases in `range` to at most `limit`, and drops what is no longer readable. The
  // open epoch must not have changed those records.
  void limit_leases(const KeyRange& range, LeaseMode limit);

  // Adds an empty object under a fresh inode id.
  Inode& create_inode(InodeId inode_id);
  // A target without a child removes the name.
  void set_entry(Inode& directory, const EntryName& name, EntryTarget target);
  // Call it after a change to the size of inode.access.
  void update_access_bytes(Inode& inode);
  // Erases the object if it is destroyed and unchanged since `committed_sequence`.
  void erase_if_destroyed(InodeId inode_id, Sequence committed_sequence);

  // Call it between attempts.
  void pack_idle_objects();
  // Drops objects that were not used recently and for which `is_evictable` holds, until the cache
  // fits `limit_bytes`. With `must_keep_pins`, pinned directories keep their access records.
  // Returns the ranges that it dropped.
  std::vector<KeyRange> evict_objects(uint64_t limit_bytes, bool must_keep_pins,
                                      const std::function<bool(const Inode&)>& is_evictable);
  // Returns and forgets the pinned and edge-backed leases that evict_objects has dropped.
  [[nodiscard]] RangeMap<LeaseMode> take_evicted_leases() {
    return std::exchange(evicted_leases_, {});
  }
  [[nodiscard]] uint64_t get_memory_bytes() const;
  [[nodiscard]] uint64_t get_object_count() const { return inodes_.get_value_count(); }
  // Counts the prefetched objects that were evicted unused.
  [[nodiscard]] uint64_t get_wasted_object_count() const { return wasted_object_count_; }
  // Returns how many typical objects, with their entries, fit into `size_bytes`.
  [[nodiscard]] static uint64_t estimate_object_count(uint64_t size_bytes);

 private:
  struct LeaseRun {
    KeyRange range;
    LeaseMode mode = proto::LEASE_MODE_NONE;
  };

  [[nodiscard]] const LeaseRun& find_run(Key key) const;
  // Like find_inode, but also returns a destroyed object.
  [[nodiscard]] Inode* unpack_inode(InodeId inode_id) const;
  // Like peek_inode, but also returns a destroyed object. A packed one is copied to `buffer`.
  [[nodiscard]] const Inode* read_inode(InodeId inode_id, std::optional<Inode>& buffer) const;
  void attach_page_reservation(Inode& inode) const;
  Inode& get_or_add_inode(InodeId inode_id);
  // Returns null if no record is new.
  Inode* install_object(proto::Object& object, const RangeMap<LeaseMode>& granted);
  [[nodiscard]] bool is_in_use(const Inode& inode) const;
  void drop_records(Inode& inode, const KeyRange& range);
  void erase_inode(Inode& inode);
  void evict_range(const KeyRange& range);
  // Advances the eviction clock over one page of ids. Appends the ranges that it dropped.
  void evict_page(uint64_t page_index, uint64_t limit_bytes, bool must_keep_pins,
                  const std::function<bool(const Inode&)>& is_evictable,
                  std::vector<KeyRange>& ranges);
  // Keeps only the entries around the latest listing, within three eighths of `limit_bytes`. It may
  // erase `directory`.
  void trim_entries(Inode& directory, uint64_t limit_bytes, std::vector<KeyRange>& dropped_ranges);
  [[nodiscard]] KeyRange get_eviction_range(const Inode& inode) const;

  BlockCache& blocks_;
  PrefetchCounters& counters_;
  RangeMap<LeaseMode> leases_;
  RangeMap<LeaseMode> evicted_leases_;
  // Unpacking changes only the representation, so const methods may do it.
  mutable OverlayMap<Inode, InodeCodec> inodes_;
  mutable uint64_t overlay_bytes_ = 0;
  mutable std::optional<Inode> peek_buffer_;
  mutable std::map<InodeId, PageReservation> page_reservations_;
  RetentionCounts retention_;
  // A cache of `leases_`, cleared by each update. One call checks the same few runs many times.
  mutable std::array<LeaseRun, 4> recent_runs_{};
  mutable size_t next_run_index_ = 0;
  uint64_t pin_generation_ = 1;
  InodeId next_eviction_id_ = 0;
  uint64_t wasted_object_count_ = 0;
};

}  // namespace epochfs::client
