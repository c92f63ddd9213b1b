#include "client/cache/object_cache.h"

#include <algorithm>
#include <iterator>
#include <tuple>
#include <utility>

#include "base/check.h"
#include "base/probe.h"
#include "model/space.h"

namespace epochfs::client {
namespace {

// Estimates that include the index elements and small heap allocations.
constexpr uint64_t kInodeBytes = sizeof(Inode) + 176;
constexpr uint64_t kLeaseBoundaryBytes = 48;

}  // namespace

LeaseMode ObjectCache::get_weakest_mode(const KeyRange& range) const {
  if (const LeaseRun& run = find_run(range.begin); range.end <= run.range.end) {
    return run.mode;
  }
  LeaseMode weakest_mode = proto::LEASE_MODE_EDGE_BACKED;
  leases_.visit_runs(
      range, [&](const KeyRange&, LeaseMode mode) { weakest_mode = std::min(weakest_mode, mode); });
  return weakest_mode;
}

const ObjectCache::LeaseRun& ObjectCache::find_run(Key key) const {
  for (const LeaseRun& run : recent_runs_) {
    if (run.range.contains(key)) {
      return run;
    }
  }
  LeaseRun& run = recent_runs_[next_run_index_++ % recent_runs_.size()];
  std::tie(run.range, run.mode) = leases_.get_run(key);
  return run;
}

Inode* ObjectCache::find_inode(InodeId inode_id) const {
  Inode*& slot = get_inode_slot(inode_id);
  if (slot == nullptr || slot->inode_id != inode_id) {
    const auto element = inodes_.find(inode_id);
    if (element == inodes_.end()) {
      return nullptr;
    }
    slot = element->second.get();
  }
  return slot->is_destroyed ? nullptr : slot;
}

Inode*& ObjectCache::get_inode_slot(InodeId inode_id) const {
  // Consecutive ids get consecutive slots, and each run of ids starts at an unrelated one.
  constexpr unsigned kRunBits = 12;
  constexpr uint64_t kGoldenRatio = 0x9e3779b97f4a7c15;
  const uint64_t run_offset = ((inode_id >> kRunBits) * kGoldenRatio) >> 40U;
  return inode_slots_[(inode_id + run_offset) & (inode_slots_.size() - 1)];
}

void ObjectCache::visit_inodes(const KeyRange& range,
                               const std::function<void(Inode&)>& visitor) const {
  for (auto element = inodes_.lower_bound(range.begin.inode_id);
       element != inodes_.end() && Key{element->first, 0} < range.end; ++element) {
    visitor(*element->second);
  }
}

void ObjectCache::install_grant(const RangeMap<LeaseMode>& granted,
                                const RangeMap<LeaseMode>& required,
                                google::protobuf::RepeatedPtrField<proto::Object>& objects) {
  for (proto::Object& object : objects) {
    const size_t previous_count = inodes_.size();
    install_object(object, granted);
    const auto [run, mode] = required.get_run({object.inode_id(), kAccessPosition});
    if (inodes_.size() > previous_count && mode == proto::LEASE_MODE_NONE &&
        run.contains(make_object_range(object.inode_id()))) {
      Inode& inode = get_or_add_inode(object.inode_id());
      inode.is_prefetched = true;
      extend_retention(inode);
      ++counters_.object_count;
    }
  }
  granted.visit_runs(kAllKeys, [&](const KeyRange& range, LeaseMode granted_mode) {
    if (is_readable(granted_mode)) {
      leases_.update_runs(
          range, [&](const KeyRange&, LeaseMode& mode) { mode = std::max(mode, granted_mode); });
    }
  });
  recent_runs_ = {};
}

void ObjectCache::install_object(proto::Object& object, const RangeMap<LeaseMode>& granted) {
  // A record that is already leased may have changed since the server read it.
  const auto is_new = [&](uint64_t position) {
    const Key key{object.inode_id(), position};
    return is_readable(granted.get_value(key)) && !is_readable(leases_.get_value(key));
  };
  if (object.has_access() && is_new(kAccessPosition)) {
    Inode& inode = get_or_add_inode(object.inode_id());
    inode.access = std::move(*object.mutable_access());
    inode.has_access = true;
    update_access_bytes(inode);
  }
  if (object.has_status() && is_new(kStatusPosition)) {
    Inode& inode = get_or_add_inode(object.inode_id());
    inode.status = std::move(*object.mutable_status());
    inode.has_status = true;
    inode.is_hot = object.is_hot();
    if (object.has_inline_data()) {
      blocks_.insert_block(inode, 0, std::move(*object.mutable_inline_data()));
    }
  }
  for (const proto::Entry& entry : object.entries()) {
    if (const EntryName name = make_entry_name(entry.name()); is_new(name.position)) {
      set_entry(get_or_add_inode(object.inode_id()), name, {entry.child_id(), entry.child_type()});
    }
  }
}

void ObjectCache::limit_leases(const KeyRange& range, LeaseMode limit) {
  ++pin_generation_;
  leases_.update_runs(range,
                      [&](const KeyRange&, LeaseMode& mode) { mode = std::min(mode, limit); });
  recent_runs_ = {};
  if (is_readable(limit)) {
    return;
  }
  auto element = inodes_.lower_bound(range.begin.inode_id);
  while (element != inodes_.end() && Key{element->first, 0} < range.end) {
    Inode& inode = *element->second;
    CHECK(inode.pending_change == nullptr);
    drop_records(inode, range);
    element = is_in_use(inode) ? std::next(element) : erase_inode(element);
  }
}

bool ObjectCache::is_in_use(const Inode& inode) const {
  bool is_used = inode.has_access || inode.has_status || inode.entries.get_entry_count() > 0;
  // A removed name leaves no record, but its release must still wait for last_change_sequence.
  if (!is_used && inode.last_change_sequence != 0 && inode.is_directory()) {
    leases_.visit_runs(
        make_object_range(inode.inode_id, kFirstEntryPosition),
        [&](const KeyRange&, LeaseMode mode) { is_used = is_used || is_readable(mode); });
  }
  return is_used;
}

void ObjectCache::drop_records(Inode& inode, const KeyRange& range) {
  if (range.contains(Key{inode.inode_id, kAccessPosition})) {
    inode.has_access = false;
  }
  if (range.contains(Key{inode.inode_id, kStatusPosition})) {
    inode.has_status = false;
    inode.is_hot = false;
  }
  if (range.end > Key{inode.inode_id, kFirstEntryPosition}) {
    record_bytes_ -= inode.entries.get_memory_bytes();
    inode.entries.erase_entries(
        range.begin.inode_id == inode.inode_id ? range.begin.position : 0,
        range.end.inode_id == inode.inode_id ? range.end.position - 1 : UINT64_MAX);
    record_bytes_ += inode.entries.get_memory_bytes();
  }
}

Inode& ObjectCache::create_inode(InodeId inode_id) {
  Inode& inode = get_or_add_inode(inode_id);
  CHECK(!inode.has_access && !inode.has_status, "inode_id={}", inode_id);
  inode.has_access = true;
  inode.has_status = true;
  return inode;
}

Inode& ObjectCache::get_or_add_inode(InodeId inode_id) {
  if (Inode* slot = get_inode_slot(inode_id); slot != nullptr && slot->inode_id == inode_id) {
    return *slot;
  }
  // A session creates objects under ascending ids, so the hint usually saves the search.
  std::unique_ptr<Inode>& inode = inodes_.try_emplace(inodes_.end(), inode_id)->second;
  if (!inode) {
    inode = std::make_unique<Inode>();
    inode->inode_id = inode_id;
    record_bytes_ += kInodeBytes;
    if (inodes_.size() > inode_slots_.size()) {
      inode_slots_.assign(2 * inode_slots_.size(), nullptr);
    }
  }
  get_inode_slot(inode_id) = inode.get();
  return *inode;
}

ObjectCache::Inodes::iterator ObjectCache::erase_inode(Inodes::iterator element) {
  Inode& inode = *element->second;
  drop_records(inode, make_object_range(inode.inode_id));
  record_bytes_ -= kInodeBytes + inode.access_bytes;
  if (Inode*& slot = get_inode_slot(inode.inode_id); slot == &inode) {
    slot = nullptr;
  }
  return inodes_.erase(element);
}

void ObjectCache::set_entry(Inode& directory, const EntryName& name, EntryTarget target) {
  record_bytes_ -= directory.entries.get_memory_bytes();
  directory.entries.exchange_target(name, target);
  record_bytes_ += directory.entries.get_memory_bytes();
}

void ObjectCache::update_access_bytes(Inode& inode) {
  record_bytes_ -= inode.access_bytes;
  inode.access_bytes = get_object_cost(inode.access).bytes +
                       (sizeof(InodeId) * static_cast<uint64_t>(inode.access.parent_ids_size()));
  record_bytes_ += inode.access_bytes;
}

void ObjectCache::erase_if_destroyed(InodeId inode_id, Sequence committed_sequence) {
  const auto element = inodes_.find(inode_id);
  if (element != inodes_.end() && element->second->is_destroyed &&
      element->second->last_change_sequence <= committed_sequence) {
    erase_inode(element);
  }
}

std::vector<KeyRange> ObjectCache::evict_objects(
    uint64_t limit_bytes, bool must_keep_pins,
    const std::function<bool(const Inode&)>& is_evictable) {
  std::vector<KeyRange> ranges;
  for (uint64_t step_count = (kLongRetentionCount + 1) * inodes_.size();
       step_count > 0 && !inodes_.empty() && get_memory_bytes() > limit_bytes; --step_count) {
    auto element = inodes_.lower_bound(next_eviction_id_);
    if (element == inodes_.end()) {
      element = inodes_.begin();
    }
    Inode& inode = *element->second;
    next_eviction_id_ = inode.inode_id + 1;
    // A directory that does not fit anyway leaves more of the cache to its children.
    const uint64_t max_entry_bytes = inode.is_oversized() ? limit_bytes / 2 : limit_bytes / 8 * 7;
    if (inode.entries.get_memory_bytes() > max_entry_bytes && is_evictable(inode)) {
      trim_entries(inode, limit_bytes, ranges);
      continue;
    }
    if (inode.retention_count > 0) {
      --inode.retention_count;
      continue;
    }
    if (!is_evictable(inode)) {
      continue;
    }
    wasted_object_count_ += inode.is_prefetched ? 1 : 0;
    const KeyRange range = get_eviction_range(element, must_keep_pins);
    limit_leases(range, proto::LEASE_MODE_NONE);
    if (!ranges.empty() && ranges.back().begin <= range.end && range.begin <= ranges.back().end) {
      ranges.back() = {std::min(ranges.back().begin, range.begin),
                       std::max(ranges.back().end, range.end)};
    } else {
      ranges.push_back(range);
    }
  }
  return ranges;
}

void ObjectCache::trim_entries(Inode& directory, uint64_t limit_bytes,
                               std::vector<KeyRange>& dropped_ranges) {
  PROBE("client.trim_entries");
  std::vector<uint64_t> positions;
  directory.entries.visit_entries(0, [&](const EntryTable::Entry& entry) {
    positions.push_back(entry.position);
    return true;
  });
  if (!directory.is_oversized()) {
    directory.trimmed_entry_count = positions.size();
  }
  // `find` and `rm` list many entries and then visit them, so most of the kept ones lie behind.
  const auto count_per_eighth = static_cast<std::ptrdiff_t>(
      limit_bytes / 8 / (directory.entries.get_memory_bytes() / positions.size()));
  const auto current = std::ranges::lower_bound(positions, directory.listing_position);
  const auto first = current - std::min(2 * count_per_eighth, current - positions.begin());
  const auto last = current + std::min(count_per_eighth, positions.end() - current);
  const InodeId inode_id = directory.inode_id;
  const auto drop_range = [&](const KeyRange& range) {
    limit_leases(range, proto::LEASE_MODE_NONE);
    dropped_ranges.push_back(range);
  };
  if (first != positions.begin()) {
    drop_range({{inode_id, kFirstEntryPosition}, {inode_id, *std::prev(first) + 1}});
  }
  if (last != positions.end()) {
    drop_range(make_object_range(inode_id, *last));
  }
}

KeyRange ObjectCache::get_eviction_range(Inodes::const_iterator element,
                                         bool must_keep_pins) const {
  const Inode& inode = *element->second;
  if (must_keep_pins && inode.is_directory() &&
      get_mode({inode.inode_id, kAccessPosition}) >= proto::LEASE_MODE_PINNED) {
    return make_object_range(inode.inode_id, kStatusPosition);
  }
  // Include the nearby ids of deleted objects, whose leases would otherwise accumulate. The bound
  // keeps the range on one shard, and clear of the fresh ids that the session has yet to use.
  constexpr InodeId kMaxGapIdCount = 4096;
  InodeId first_id = inode.inode_id;
  if (element != inodes_.begin() && inode.inode_id - std::prev(element)->first <= kMaxGapIdCount) {
    first_id = std::prev(element)->first + 1;
  }
  InodeId end_id = inode.inode_id + 1;
  if (std::next(element) != inodes_.end() &&
      std::next(element)->first - inode.inode_id <= kMaxGapIdCount) {
    end_id = std::next(element)->first;
  }
  return {{first_id, 0}, {end_id, 0}};
}

uint64_t ObjectCache::estimate_object_count(uint64_t size_bytes) {
  constexpr uint64_t kTypicalAccessAndNameBytes = 256;
  return size_bytes / (kInodeBytes + EntryTable::kEntryBytes + kTypicalAccessAndNameBytes);
}

uint64_t ObjectCache::get_memory_bytes() const {
  return record_bytes_ + (kLeaseBoundaryBytes * leases_.get_boundary_count());
}

}  // namespace epochfs::client
