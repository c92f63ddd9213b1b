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
constexpr uint64_t kPageReservationBytes = sizeof(PageReservation) + 48;

uint64_t get_unpacked_bytes(const Inode& inode) {
  return kInodeBytes + inode.access_bytes + inode.entries.get_memory_bytes();
}

}  // namespace

ObjectCache::ObjectCache(BlockCache& blocks, PrefetchCounters& counters, uint64_t limit_bytes)
    : blocks_(blocks), counters_(counters), inodes_(limit_bytes / kInodeBytes) {}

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

Inode* ObjectCache::unpack_inode(InodeId inode_id) const {
  return inodes_.find_value(inode_id, [this](Inode& inode) {
    PROBE("client.object_unpacked");
    overlay_bytes_ += get_unpacked_bytes(inode);
    attach_page_reservation(inode);
  });
}

const Inode* ObjectCache::read_inode(InodeId inode_id, std::optional<Inode>& buffer) const {
  const Inode* inode = inodes_.peek_value(inode_id, buffer);
  if (buffer && inode == &*buffer) {
    attach_page_reservation(*buffer);
  }
  return inode;
}

void ObjectCache::attach_page_reservation(Inode& inode) const {
  if (const auto element = page_reservations_.find(inode.inode_id);
      element != page_reservations_.end()) {
    inode.page_reservation = &element->second;
  }
}

void ObjectCache::erase_page_reservation(Inode& inode) {
  if (std::exchange(inode.page_reservation, nullptr) != nullptr) {
    page_reservations_.erase(inode.inode_id);
    blocks_.forget_stored_lengths(inode.inode_id);
  }
}

Inode* ObjectCache::find_inode(InodeId inode_id) const {
  Inode* inode = unpack_inode(inode_id);
  return inode == nullptr || inode->is_destroyed ? nullptr : inode;
}

const Inode* ObjectCache::peek_inode(InodeId inode_id) const {
  const Inode* inode = read_inode(inode_id, peek_buffer_);
  return inode == nullptr || inode->is_destroyed ? nullptr : inode;
}

void ObjectCache::visit_inodes(const KeyRange& range,
                               const std::function<void(const Inode&)>& visitor) const {
  std::optional<Inode> buffer;
  inodes_.visit_ids(range, [&](InodeId inode_id) { visitor(*read_inode(inode_id, buffer)); });
}

void ObjectCache::visit_inode_ids(const KeyRange& range,
                                  const std::function<void(InodeId)>& visitor) const {
  inodes_.visit_ids(range, visitor);
}

void ObjectCache::update_inodes(const KeyRange& range, const std::function<void(Inode&)>& updater) {
  inodes_.visit_ids(range, [&](InodeId inode_id) { updater(*unpack_inode(inode_id)); });
}

void ObjectCache::pack_idle_objects() {
  inodes_.pack_idle_values([this](const Inode& inode) {
    const bool is_packable = InodeCodec::is_packable(inode);
    overlay_bytes_ -= is_packable ? get_unpacked_bytes(inode) : 0;
    return is_packable;
  });
}

void ObjectCache::install_grant(const RangeMap<LeaseMode>& granted,
                                const RangeMap<LeaseMode>& required,
                                google::protobuf::RepeatedPtrField<proto::Object>& objects) {
  for (proto::Object& object : objects) {
    const uint64_t previous_count = get_object_count();
    Inode* inode = install_object(object, granted);
    const auto [run, mode] = required.get_run({object.inode_id(), kAccessPosition});
    if (get_object_count() > previous_count && mode == proto::LEASE_MODE_NONE &&
        run.contains(make_object_range(object.inode_id()))) {
      inode->is_prefetched = true;
      extend_retention(*inode);
      ++counters_.object_count;
    }
    pack_idle_objects();
  }
  granted.visit_runs(kAllKeys, [&](const KeyRange& range, LeaseMode granted_mode) {
    if (is_readable(granted_mode)) {
      leases_.update_runs(
          range, [&](const KeyRange&, LeaseMode& mode) { mode = std::max(mode, granted_mode); });
    }
  });
  recent_runs_ = {};
}

Inode* ObjectCache::install_object(proto::Object& object, const RangeMap<LeaseMode>& granted) {
  // A record that is already leased may have changed since the server read it.
  const auto is_new = [&](uint64_t position) {
    const Key key{object.inode_id(), position};
    return is_readable(granted.get_value(key)) && !is_readable(leases_.get_value(key));
  };
  // A second lookup would count as a use, and delay the packing.
  Inode* installed = nullptr;
  const auto get_inode = [&]() -> Inode& {
    installed = installed != nullptr ? installed : &get_or_add_inode(object.inode_id());
    return *installed;
  };
  if (object.has_access() && is_new(kAccessPosition)) {
    Inode& inode = get_inode();
    inode.access = std::move(*object.mutable_access());
    inode.has_access = true;
    update_access_bytes(inode);
  }
  if (object.has_status() && is_new(kStatusPosition)) {
    Inode& inode = get_inode();
    inode.status = std::move(*object.mutable_status());
    inode.has_status = true;
    inode.is_hot = object.is_hot();
    if (object.has_inline_data()) {
      blocks_.insert_block(inode, 0, std::move(*object.mutable_inline_data()));
    }
  }
  for (const proto::Entry& entry : object.entries()) {
    if (const EntryName name = make_entry_name(entry.name()); is_new(name.position)) {
      set_entry(get_inode(), name, {entry.child_id(), entry.child_type()});
    }
  }
  return installed;
}

void ObjectCache::limit_leases(const KeyRange& range, LeaseMode limit) {
  ++pin_generation_;
  leases_.update_runs(range,
                      [&](const KeyRange&, LeaseMode& mode) { mode = std::min(mode, limit); });
  recent_runs_ = {};
  if (is_readable(limit)) {
    return;
  }
  update_inodes(range, [&](Inode& inode) {
    CHECK(inode.pending_change == nullptr);
    drop_records(inode, range);
    if (!is_in_use(inode)) {
      erase_inode(inode);
    }
  });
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
    blocks_.forget_stored_lengths(inode.inode_id);
  }
  if (range.end > Key{inode.inode_id, kFirstEntryPosition}) {
    overlay_bytes_ -= inode.entries.get_memory_bytes();
    inode.entries.erase_entries(
        range.begin.inode_id == inode.inode_id ? range.begin.position : 0,
        range.end.inode_id == inode.inode_id ? range.end.position - 1 : UINT64_MAX);
    overlay_bytes_ += inode.entries.get_memory_bytes();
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
  if (Inode* inode = unpack_inode(inode_id)) {
    return *inode;
  }
  Inode& inode = inodes_.add_value(inode_id);
  inode.inode_id = inode_id;
  overlay_bytes_ += get_unpacked_bytes(inode);
  retention_.set_count(inode_id, 1);
  return inode;
}

void ObjectCache::erase_inode(Inode& inode) {
  drop_records(inode, make_object_range(inode.inode_id));
  overlay_bytes_ -= get_unpacked_bytes(inode);
  retention_.set_count(inode.inode_id, 0);
  erase_page_reservation(inode);
  inodes_.erase_value(inode.inode_id);
}

void ObjectCache::set_entry(Inode& directory, const EntryName& name, EntryTarget target) {
  overlay_bytes_ -= directory.entries.get_memory_bytes();
  directory.entries.exchange_target(name, target);
  overlay_bytes_ += directory.entries.get_memory_bytes();
}

void ObjectCache::update_access_bytes(Inode& inode) {
  overlay_bytes_ -= inode.access_bytes;
  inode.access_bytes = get_object_cost(inode.access).bytes +
                       (sizeof(InodeId) * static_cast<uint64_t>(inode.access.parent_ids_size()));
  for (const proto::Access& ancestor : inode.access.former_ancestors()) {
    inode.access_bytes += get_object_cost(ancestor).bytes;
  }
  overlay_bytes_ += inode.access_bytes;
}

void ObjectCache::erase_if_destroyed(InodeId inode_id, Sequence committed_sequence) {
  Inode* inode = unpack_inode(inode_id);
  if (inode != nullptr && inode->is_destroyed &&
      inode->last_change_sequence <= committed_sequence) {
    erase_inode(*inode);
  }
}

std::vector<KeyRange> ObjectCache::evict_objects(
    uint64_t limit_bytes, bool must_keep_pins,
    const std::function<bool(const Inode&)>& is_evictable) {
  std::vector<KeyRange> ranges;
  // The clock stops where it started, once it has passed each object with a count of 0.
  const std::pair end_position(RetentionCounts::kMaxCount + 1, next_eviction_id_);
  unsigned wrap_count = 0;
  while (get_memory_bytes() > limit_bytes &&
         std::pair(wrap_count, next_eviction_id_) < end_position) {
    if (const std::optional<InodeId> inode_id = inodes_.find_next_id(next_eviction_id_)) {
      evict_page(get_page_index(*inode_id), limit_bytes, must_keep_pins, is_evictable, ranges);
      next_eviction_id_ = (get_page_index(*inode_id) + 1) * PackedPage::kSlotCount;
    } else {
      next_eviction_id_ = 0;
    }
    wrap_count += next_eviction_id_ == 0 ? 1 : 0;
  }
  return ranges;
}

void ObjectCache::evict_page(uint64_t page_index, uint64_t limit_bytes, bool must_keep_pins,
                             const std::function<bool(const Inode&)>& is_evictable,
                             std::vector<KeyRange>& ranges) {
  const InodeId first_id = page_index * PackedPage::kSlotCount;
  const KeyRange page{{first_id, 0}, {first_id + PackedPage::kSlotCount, 0}};
  // A large directory is never packed.
  inodes_.visit_unpacked_values(page, [&](Inode& inode) {
    // A directory that does not fit anyway leaves more of the cache to its children.
    const uint64_t max_entry_bytes = inode.is_oversized() ? limit_bytes / 2 : limit_bytes / 8 * 7;
    if (inode.entries.get_memory_bytes() > max_entry_bytes && is_evictable(inode)) {
      extend_retention(inode);
      trim_entries(inode, limit_bytes, ranges);
    }
  });
  std::optional<Inode> buffer;
  for (uint64_t mask = ~retention_.decrement_counts(page_index) & inodes_.get_slot_mask(page_index);
       mask != 0 && get_memory_bytes() > limit_bytes; mask &= mask - 1) {
    const Inode& inode =
        *read_inode(first_id + static_cast<unsigned>(std::countr_zero(mask)), buffer);
    const bool keeps_pin = must_keep_pins && inode.is_directory() &&
                           get_mode({inode.inode_id, kAccessPosition}) >= proto::LEASE_MODE_PINNED;
    // A directory that keeps its pin frees only its entries, and splits its lease.
    if ((keeps_pin && inode.entries.get_memory_bytes() <= 2 * kLeaseBoundaryBytes) ||
        !is_evictable(inode)) {
      continue;
    }
    wasted_object_count_ += inode.is_prefetched ? 1 : 0;
    const KeyRange range =
        keeps_pin ? make_object_range(inode.inode_id, kStatusPosition) : get_eviction_range(inode);
    evict_range(range);
    if (!ranges.empty() && ranges.back().begin <= range.end && range.begin <= ranges.back().end) {
      ranges.back() = {std::min(ranges.back().begin, range.begin),
                       std::max(ranges.back().end, range.end)};
    } else {
      ranges.push_back(range);
    }
  }
  pack_idle_objects();  // The directories that have kept their pins are unpacked now.
}

void ObjectCache::evict_range(const KeyRange& range) {
  leases_.visit_runs(range, [this](const KeyRange& run, LeaseMode mode) {
    if (survives_expiry(mode)) {
      evicted_leases_.assign_value(run, mode);
    }
  });
  limit_leases(range, proto::LEASE_MODE_NONE);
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
    evict_range(range);
    dropped_ranges.push_back(range);
  };
  if (first != positions.begin()) {
    drop_range({{inode_id, kFirstEntryPosition}, {inode_id, *std::prev(first) + 1}});
  }
  if (last != positions.end()) {
    drop_range(make_object_range(inode_id, *last));
  }
}

KeyRange ObjectCache::get_eviction_range(const Inode& inode) const {
  // Include the nearby ids of deleted objects, whose leases would otherwise accumulate. The bound
  // keeps the range on one shard, and clear of the fresh ids that the session has yet to use.
  constexpr InodeId kMaxGapIdCount = 4096;
  const std::optional<InodeId> previous_id = inodes_.find_previous_id(inode.inode_id);
  const std::optional<InodeId> next_id = inodes_.find_next_id(inode.inode_id + 1);
  const InodeId first_id = previous_id && inode.inode_id - *previous_id <= kMaxGapIdCount
                               ? *previous_id + 1
                               : inode.inode_id;
  const InodeId end_id =
      next_id && *next_id - inode.inode_id <= kMaxGapIdCount ? *next_id : inode.inode_id + 1;
  return {{first_id, 0}, {end_id, 0}};
}

uint64_t ObjectCache::estimate_object_count(uint64_t size_bytes) {
  constexpr uint64_t kTypicalRowAndNameBytes = 96;
  return size_bytes / (EntryTable::kEntryBytes + kTypicalRowAndNameBytes);
}

uint64_t ObjectCache::get_memory_bytes() const {
  return overlay_bytes_ + inodes_.get_packed_bytes() +
         (kPageReservationBytes * page_reservations_.size()) +
         (kLeaseBoundaryBytes * leases_.get_boundary_count());
}

}  // namespace epochfs::client
