#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <cstdint>
#include <list>
#include <memory>

#include "lease/lease_segment.h"
#include "server/leases/lease_table_options.h"
#include "storage/record_store.h"

namespace epochfs::server {

// Stores the leases on the keys below get_end_key() as segments of bounded size, each under its end
// key, so that one forward seek finds the segment of a key. It reads segments on demand, and caches
// the most recently used ones.
class LeaseSegmentStore {
 public:
  struct CachedSegment {
    lease::LeaseSegment leases;
    // The record still has leases of ended sessions, which `leases` lacks.
    bool is_record_outdated = false;
  };
  // It stays valid after an eviction, but is outdated after a call of write_segment.
  using SegmentPointer = std::shared_ptr<CachedSegment>;

  // No result has a lease of a session in `ended_session_ids`, which must outlive the store.
  LeaseSegmentStore(storage::RecordStore& records, const LeaseTableOptions& options,
                    const absl::btree_set<SessionId>& ended_session_ids);

  [[nodiscard]] Key get_end_key() const { return end_key_; }
  // Must be called after a session was added to `ended_session_ids`.
  void handle_session_end() { ++session_end_count_; }

  // `key` must be below get_end_key().
  [[nodiscard]] SegmentPointer get_segment(Key key) const;
  // Stores a changed result of get_segment. Splits it if it is large, and merges it with its
  // neighbors if they are small.
  void write_segment(SegmentPointer segment);
  // Stores `leases`, whose range must begin at get_end_key().
  void append_segment(lease::LeaseSegment leases);

 private:
  struct CacheEntry {
    SegmentPointer segment;
    KeyRange range;
    uint64_t charged_bytes = 0;
    uint64_t session_end_count = 0;  // When the leases of ended sessions were last removed.
  };
  using CacheEntries = std::list<CacheEntry>;

  [[nodiscard]] SegmentPointer read_segment(Key key) const;
  void remove_ended_sessions(CachedSegment& segment) const;
  // Returns the neighbor that contains `key` if it can be merged with `leases`, and erases it.
  SegmentPointer take_small_neighbor(const lease::LeaseSegment& leases, Key key);
  void put_segment(SegmentPointer segment);
  void insert_cache_entry(SegmentPointer segment, uint64_t session_end_count) const;
  void erase_cache_entry(Key end_key) const;

  storage::RecordStore& records_;
  const LeaseTableOptions options_;
  const absl::btree_set<SessionId>& ended_session_ids_;
  uint64_t session_end_count_ = 1;
  Key end_key_;
  mutable CacheEntries cache_entries_;  // The most recently used is first.
  mutable absl::btree_map<Key, CacheEntries::iterator> entries_by_end_key_;
  mutable uint64_t cached_bytes_ = 0;
  mutable proto::LeaseSegmentRecord record_buffer_;
};

}  // namespace epochfs::server
