#pragma once

#include <cstdint>
#include <optional>
#include <utility>

#include "client/cache/lease_needs.h"
#include "client/cache/object_cache.h"
#include "client/prefetch/prefetch_stream.h"
#include "client/prefetch/walk_cursor.h"
#include "client/session_context.h"
#include "model/range_map.h"

namespace epochfs::client {

// Follows a program through the tree, and fetches the leases and records ahead of it in the
// background: one stream for reads, one for changes, and one for reads of what other sessions have
// recalled. Such a miss says nothing about the rest of the tree, so it must not widen the first.
class TreePrefetcher {
 public:
  TreePrefetcher(SessionContext& context, ObjectCache& cache, PrefetchStream::Sender sender)
      : context_(context),
        cache_(cache),
        sender_(std::move(sender)),
        reads_({context, cache, cursor_, ancestor_cursors_, listing_times_, sender_},
               kScopeTimeout),
        rereads_({context, cache, cursor_, ancestor_cursors_, listing_times_, sender_},
                 kBurstTimeout),
        writes_({context, cache, cursor_, ancestor_cursors_, listing_times_, sender_},
                kBurstTimeout) {}

  void record_miss(const LeaseMiss& miss);
  // Reports a name that exists, before its object is read.
  void record_lookup(InodeId directory_id, const EntryName& name, InodeId child_id);
  void record_listing(Inode& directory, uint64_t first_position);
  // Reports the first change to an object since it was cached.
  void record_first_change();
  // Each reports the accepted limits of a recall for another session, before they are applied.
  void record_recall(const proto::Recall& recall);
  void record_speculative_recall(const proto::Recall& recall);

  [[nodiscard]] const ListingTimes& get_listing_times() const { return listing_times_; }

 private:
  // Whether the object, or the status or a name of its directory, was recalled recently.
  [[nodiscard]] bool follows_recall(const LeaseMiss& miss) const;
  void move_ancestor_cursors(InodeId directory_id);
  // Lowers the limit on the windows while more objects are evicted unused than are used.
  uint64_t adapt_window_limit();

  SessionContext& context_;
  ObjectCache& cache_;
  PrefetchStream::Sender sender_;
  WalkCursor cursor_;
  AncestorCursors ancestor_cursors_{context_.options};
  ListingTimes listing_times_{context_.options};
  PrefetchStream reads_;
  PrefetchStream rereads_;
  PrefetchStream writes_;
  RangeMap<std::optional<TimePoint>> recall_times_;
  uint64_t changed_object_count_ = 0;
  uint32_t halving_count_ = 0;
  // The counts at the last change of `halving_count_`.
  uint64_t judged_used_count_ = context_.counters.prefetch.used_object_count;
  uint64_t judged_wasted_count_ = 0;
};

}  // namespace epochfs::client
