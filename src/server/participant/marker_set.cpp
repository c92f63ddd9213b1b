#include "server/participant/marker_set.h"

#include <string>
#include <string_view>

#include "base/probe.h"
#include "server/participant/record_format.h"
#include "server/record_key.h"

namespace epochfs::server {
namespace {

// Calls `visitor(InodeId)` for the stored members from `begin_id` on, until it returns false.
template <typename Visitor>
void scan_markers(const storage::RecordStore& records, RecordPrefix prefix, InodeId begin_id,
                  Visitor visitor) {
  records.scan_range(encode_record_key(prefix, {begin_id}), encode_record_prefix_end(prefix),
                     [&](std::string_view key, std::string_view) {
                       return visitor(require_well_formed(decode_record_key_field(key, 0)));
                     });
}

}  // namespace

MarkerSet::MarkerSet(storage::RecordStore& records, RecordPrefix prefix, size_t cache_id_count)
    : records_(records), prefix_(prefix), cache_id_count_(cache_id_count) {
  fill_cache();
}

void MarkerSet::set_marker(InodeId inode_id, bool is_marked) {
  if (contains(inode_id) == is_marked) {
    return;
  }
  const std::string key = encode_record_key(prefix_, {inode_id});
  if (is_marked) {
    records_.put_record(key, {});
    if (!cache_end_id_ || inode_id < *cache_end_id_) {
      cached_ids_.insert(inode_id);
    }
  } else {
    records_.erase_record(key);
    cached_ids_.erase(inode_id);
  }
  if (cached_ids_.size() > cache_id_count_) {
    PROBE("participant.marker_cache_full");
    cache_end_id_ = cached_ids_.extract(std::prev(cached_ids_.end())).value();
  } else if (cache_end_id_ && cached_ids_.size() <= cache_id_count_ / 2) {
    fill_cache();
  }
}

bool MarkerSet::contains(InodeId inode_id) const {
  return !cache_end_id_ || inode_id < *cache_end_id_
             ? cached_ids_.contains(inode_id)
             : records_.get_value(encode_record_key(prefix_, {inode_id})).has_value();
}

std::optional<InodeId> MarkerSet::find_next_marker(InodeId inode_id) const {
  if (const auto cached = cached_ids_.lower_bound(inode_id); cached != cached_ids_.end()) {
    return *cached;
  }
  std::optional<InodeId> next_id;
  if (cache_end_id_) {
    scan_markers(records_, prefix_, inode_id, [&](InodeId stored_id) {
      next_id = stored_id;
      return false;
    });
  }
  return next_id;
}

void MarkerSet::fill_cache() {
  const InodeId begin_id = cache_end_id_.value_or(0);
  cache_end_id_.reset();
  scan_markers(records_, prefix_, begin_id, [&](InodeId inode_id) {
    if (cached_ids_.size() < cache_id_count_) {
      cached_ids_.insert(inode_id);
    } else {
      cache_end_id_ = inode_id;
    }
    return !cache_end_id_;
  });
}

}  // namespace epochfs::server
