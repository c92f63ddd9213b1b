#include "client/prefetch/tree_prefetcher.h"

#include <algorithm>

#include "base/probe.h"

namespace epochfs::client {
namespace {

// A window may fill this fraction of the metadata cache.
constexpr uint64_t kCacheDivisor = 4;
constexpr uint64_t kMinWindowLimit = 16;
// Each round walks its window while it holds the client.
constexpr uint64_t kMaxWindowLimit = 131072;
constexpr size_t kMaxRecallBoundaryCount = 4096;

}  // namespace

void TreePrefetcher::record_miss(const LeaseMiss& miss) {
  const bool is_entry_miss = miss.inode_id == miss.directory_id;
  if (cursor_.get_directory_id() != miss.directory_id ||
      (!is_entry_miss && cursor_.get_entry().target.child_id != miss.inode_id)) {
    // The kernel knew the name, so no lookup has moved the cursor.
    const Inode* directory = is_entry_miss ? nullptr : cache_.find_inode(miss.directory_id);
    const std::optional<EntryTable::Entry> entry =
        directory == nullptr ? std::nullopt : directory->entries.find_child(miss.inode_id);
    if (!entry) {
      cursor_.move_to_position(miss.directory_id, 0);
    } else {
      cursor_.move_to_child(miss.directory_id, {entry->position, entry->name}, miss.inode_id);
    }
  }
  move_ancestor_cursors(miss.directory_id);
  if (is_exclusive(miss.mode)) {
    writes_.record_miss(miss, adapt_window_limit());
  } else {
    (follows_recall(miss) ? rereads_ : reads_).record_miss(miss, adapt_window_limit());
  }
}

bool TreePrefetcher::follows_recall(const LeaseMiss& miss) const {
  const TimePoint min_time = context_.runtime.get_time() - kScopeTimeout;
  bool is_recalled = false;
  for (const KeyRange& range :
       {make_object_range(miss.inode_id), make_object_range(miss.directory_id, kStatusPosition)}) {
    recall_times_.visit_runs(range, [&](const KeyRange&, const std::optional<TimePoint>& time) {
      is_recalled = is_recalled || time > min_time;
    });
  }
  return is_recalled;
}

void TreePrefetcher::move_ancestor_cursors(InodeId directory_id) {
  InodeId child_id = 0;
  visit_ancestors(cache_, directory_id, [&](const Inode& directory) {
    if (child_id != 0) {
      WalkCursor& cursor = ancestor_cursors_.get_or_add_value(directory.inode_id);
      if (cursor.get_entry().target.child_id != child_id) {
        if (const std::optional<EntryTable::Entry> entry = directory.entries.find_child(child_id)) {
          cursor.move_to_child(directory.inode_id, {entry->position, entry->name}, child_id);
        }
      }
    }
    child_id = directory.inode_id;
    return true;
  });
}

void TreePrefetcher::record_lookup(InodeId directory_id, const EntryName& name, InodeId child_id) {
  // Repeated lookups, such as those of the path to the directory, say nothing about the order.
  if (const Inode* child = cache_.find_inode(child_id); child != nullptr && !child->is_prefetched) {
    return;
  }
  cursor_.move_to_child(directory_id, name, child_id);
  reads_.record_use_count(context_.counters.prefetch.used_object_count);
  rereads_.record_use_count(context_.counters.prefetch.used_object_count);
}

void TreePrefetcher::record_listing(Inode& directory, uint64_t first_position) {
  listing_times_.get_or_add_value(directory.inode_id) = context_.runtime.get_time();
  directory.listing_position = first_position;
  cursor_.move_to_position(directory.inode_id, first_position);
  reads_.record_use_count(context_.counters.prefetch.used_object_count);
  rereads_.record_use_count(context_.counters.prefetch.used_object_count);
}

void TreePrefetcher::record_first_change() { writes_.record_use_count(++changed_object_count_); }

void TreePrefetcher::record_recall(const proto::Recall& recall) {
  for (const proto::Lease& limit : recall.limits()) {
    if (recall_times_.get_boundary_count() > kMaxRecallBoundaryCount) {
      recall_times_ = {};
    }
    if (!is_readable(limit.mode())) {
      recall_times_.assign_value(get_range(limit), context_.runtime.get_time());
    }
  }
}

void TreePrefetcher::record_speculative_recall(const proto::Recall& recall) {
  record_recall(recall);
  uint64_t readable_count = 0;
  uint64_t exclusive_count = 0;
  for (const proto::Lease& limit : recall.limits()) {
    cache_.visit_inodes(get_range(limit), [&](const Inode& inode) {
      if (!inode.is_prefetched) {
        readable_count += is_readable(limit.mode()) ? 0 : 1;
        exclusive_count += is_exclusive(cache_.get_mode({inode.inode_id, kStatusPosition})) ? 1 : 0;
      }
    });
  }
  reads_.record_loss(recall.speculation().scope_directory_id(), readable_count);
  rereads_.record_loss(recall.speculation().scope_directory_id(), readable_count);
  writes_.record_loss(recall.speculation().scope_directory_id(), exclusive_count);
}

uint64_t TreePrefetcher::adapt_window_limit() {
  const uint64_t max_limit = std::min(
      kMaxWindowLimit,
      ObjectCache::estimate_object_count(context_.get_metadata_limit_bytes() / kCacheDivisor));
  const uint64_t used_count = context_.counters.prefetch.used_object_count - judged_used_count_;
  const uint64_t wasted_count = cache_.get_wasted_object_count() - judged_wasted_count_;
  if (const uint64_t limit = max_limit >> halving_count_; used_count + wasted_count >= limit) {
    judged_used_count_ += used_count;
    judged_wasted_count_ += wasted_count;
    if (wasted_count > used_count && limit > kMinWindowLimit) {
      PROBE("client.prefetch_window_halved");
      ++halving_count_;
    } else if (wasted_count <= used_count && halving_count_ > 0) {
      --halving_count_;
    }
  }
  return std::max(max_limit >> halving_count_, kMinWindowLimit);
}

}  // namespace epochfs::client
