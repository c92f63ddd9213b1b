#include "server/leases/lease_segment_store.h"

#include <string>
#include <utility>

#include "base/metrics.h"
#include "base/probe.h"
#include "server/leases/lease_key.h"

namespace epochfs::server {
namespace {

std::string encode_segment_key(Key end_key) {
  return encode_record_key(RecordPrefix::kLeaseSegment, {end_key.inode_id, end_key.position});
}

LeaseSegmentStore::SegmentPointer make_segment(lease::LeaseSegment leases) {
  return std::make_shared<LeaseSegmentStore::CachedSegment>(
      LeaseSegmentStore::CachedSegment{.leases = std::move(leases)});
}

}  // namespace

LeaseSegmentStore::LeaseSegmentStore(storage::RecordStore& records,
                                     const LeaseTableOptions& options,
                                     const absl::btree_set<SessionId>& ended_session_ids)
    : records_(records), options_(options), ended_session_ids_(ended_session_ids) {
  if (const auto value = records_.get_value(encode_record_key(RecordPrefix::kLeaseSegment))) {
    end_key_ = decode_lease_key(*value);
  }
}

LeaseSegmentStore::SegmentPointer LeaseSegmentStore::get_segment(Key key) const {
  if (cache_entries_.empty() || !cache_entries_.front().range.contains(key)) {
    const auto element = entries_by_end_key_.upper_bound(key);
    if (element != entries_by_end_key_.end() && element->second->range.contains(key)) {
      cache_entries_.splice(cache_entries_.begin(), cache_entries_, element->second);
    } else {
      insert_cache_entry(read_segment(key), 0);
    }
  }
  CacheEntry& entry = cache_entries_.front();
  if (std::exchange(entry.session_end_count, session_end_count_) != session_end_count_) {
    remove_ended_sessions(*entry.segment);
  }
  return entry.segment;
}

void LeaseSegmentStore::write_segment(SegmentPointer segment) {
  lease::LeaseSegment& leases = segment->leases;
  const KeyRange range = leases.get_range();
  erase_cache_entry(range.end);
  if (leases.get_run_count() > options_.segment_run_count) {
    PROBE("leases.segment_split");
    // Pieces of equal size, each of which has room for further runs.
    const size_t piece_count = 1 + (leases.get_run_count() / (options_.segment_run_count * 3 / 4));
    const size_t piece_run_count = (leases.get_run_count() + piece_count - 1) / piece_count;
    for (Key begin_key = range.begin; begin_key < range.end;) {
      const Key end_key = leases.find_end_of_runs(begin_key, piece_run_count);
      put_segment(make_segment(leases.copy_range({std::exchange(begin_key, end_key), end_key})));
    }
    return;
  }
  leases.free_unused_slots();
  if (const SegmentPointer next = take_small_neighbor(leases, range.end)) {
    records_.erase_record(encode_segment_key(range.end));
    leases.append_segment(next->leases);
  }
  if (const SegmentPointer previous = take_small_neighbor(leases, get_previous_key(range.begin))) {
    records_.erase_record(encode_segment_key(range.begin));
    previous->leases.append_segment(leases);
    segment = previous;
  }
  put_segment(std::move(segment));
}

void LeaseSegmentStore::append_segment(lease::LeaseSegment leases) {
  CHECK(leases.get_range().begin == end_key_);
  end_key_ = leases.get_range().end;
  records_.put_record(encode_record_key(RecordPrefix::kLeaseSegment),
                      encode_record_fields({end_key_.inode_id, end_key_.position}));
  put_segment(make_segment(std::move(leases)));
}

LeaseSegmentStore::SegmentPointer LeaseSegmentStore::read_segment(Key key) const {
  COUNT_METRIC("lease_segment_reads_total", "Lease segments that were decoded on a cache miss.", 1);
  SegmentPointer segment;
  records_.scan_range(
      encode_segment_key(get_next_key(key)), encode_record_prefix_end(RecordPrefix::kLeaseSegment),
      [&](std::string_view record_key, std::string_view value) {
        CHECK(record_buffer_.ParseFromArray(value.data(), static_cast<int>(value.size())),
              "malformed lease segment of size_bytes={}", value.size());
        segment = make_segment(require_well_formed(lease::LeaseSegment::decode_record(
            record_buffer_, decode_lease_key(record_key.substr(1)))));
        return false;
      });
  CHECK(segment != nullptr && segment->leases.get_range().contains(key),
        "no lease segment contains inode_id={} position={}", key.inode_id, key.position);
  return segment;
}

void LeaseSegmentStore::remove_ended_sessions(CachedSegment& segment) const {
  if (ended_session_ids_.empty()) {
    return;
  }
  for (const SessionId session_id : segment.leases.get_session_ids()) {
    if (ended_session_ids_.contains(session_id)) {
      segment.is_record_outdated |= segment.leases.clamp_modes(
          session_id, segment.leases.get_range(), proto::LEASE_MODE_NONE, proto::LEASE_MODE_NONE);
    }
  }
}

LeaseSegmentStore::SegmentPointer LeaseSegmentStore::take_small_neighbor(
    const lease::LeaseSegment& leases, Key key) {
  // The key before the first one wraps around, and is then not below `end_key_` either.
  if (key >= end_key_ || leases.get_run_count() > options_.segment_run_count / 4) {
    return nullptr;
  }
  SegmentPointer neighbor = get_segment(key);
  if (leases.get_run_count() + neighbor->leases.get_run_count() >
      options_.segment_run_count * 3 / 4) {
    return nullptr;
  }
  PROBE("leases.segments_merged");
  erase_cache_entry(neighbor->leases.get_range().end);
  return neighbor;
}

void LeaseSegmentStore::put_segment(SegmentPointer segment) {
  segment->is_record_outdated = false;
  segment->leases.encode_record(record_buffer_);
  records_.put_record(encode_segment_key(segment->leases.get_range().end),
                      record_buffer_.SerializeAsString());
  insert_cache_entry(std::move(segment), session_end_count_);
}

void LeaseSegmentStore::insert_cache_entry(SegmentPointer segment,
                                           uint64_t session_end_count) const {
  const KeyRange range = segment->leases.get_range();
  const uint64_t charged_bytes = segment->leases.estimate_memory_bytes();
  while (!cache_entries_.empty() && cached_bytes_ + charged_bytes > options_.cache_bytes) {
    erase_cache_entry(cache_entries_.back().range.end);
  }
  cache_entries_.push_front({std::move(segment), range, charged_bytes, session_end_count});
  CHECK(entries_by_end_key_.emplace(range.end, cache_entries_.begin()).second);
  cached_bytes_ += charged_bytes;
}

void LeaseSegmentStore::erase_cache_entry(Key end_key) const {
  if (const auto node = entries_by_end_key_.extract(end_key)) {
    cached_bytes_ -= node.mapped()->charged_bytes;
    cache_entries_.erase(node.mapped());
  }
}

}  // namespace epochfs::server
