#include "client/operation/lease_check.h"

#include <absl/container/btree_set.h>

#include "base/probe.h"

namespace epochfs::client {
namespace {

// A shard limits the ranges in one request. An operation in a very deep directory omits its further
// needs, the held ones first, and names the missing ones in a later attempt.
constexpr size_t kMaxHeldNeedCount = 1024;
constexpr size_t kMaxNeedCount = 2 * kMaxHeldNeedCount;

}  // namespace

void LeaseCheck::require_access(InodeId inode_id, InodeId directory_id) {
  require_shared(make_key_range(inode_id, kAccessPosition), {inode_id, directory_id});
}

const proto::Status* LeaseCheck::require_attributes(InodeId inode_id, InodeId directory_id,
                                                    const StatusOptions& options) {
  const KeyRange range = make_attribute_range(inode_id);
  const bool is_held = is_readable(session_.cache.get_weakest_mode(range)) && !is_hot(inode_id);
  const proto::Status* status =
      is_held ? nullptr
              : session_.acquirer.get_snapshots().find_status(
                    inode_id, needs_.start_time.value_or(start_time_), options);
  // The lease on a hot file keeps its size current, so a call that needs no times never waits.
  if (status == nullptr && !is_held && !options.needs_current_status && is_hot(inode_id)) {
    const Inode& inode = *session_.cache.find_inode(inode_id);
    status = inode.is_directory() ? nullptr : &inode.status;
  }
  if (status != nullptr) {
    require_access(inode_id, directory_id);
  } else {
    require_mode({.range = range,
                  .mode = proto::LEASE_MODE_SHARED,
                  .is_held = is_held,
                  .is_status_read = options.is_lease_optional},
                 {inode_id, directory_id});
  }
  return status;
}

void LeaseCheck::require_data(InodeId inode_id) {
  // The status of a hot directory is never granted, and its type alone fails the call.
  const Inode* inode = session_.cache.find_inode(inode_id);
  const uint64_t last_position =
      inode != nullptr && inode->is_directory() ? kAccessPosition : kStatusPosition;
  require_shared({{inode_id, kAccessPosition}, {inode_id, last_position + 1}}, {inode_id});
}

void LeaseCheck::require_committed(const KeyRange& range) {
  if (const Sequence sequence = session_.pending_mutations.find_last_mutation(range);
      sequence != 0) {
    PROBE("client.call_waits_for_pending_mutation");
    needs_.blocking_sequence = sequence;
    is_blocked_ = true;
    is_satisfied_ = false;
  }
}

void LeaseCheck::require_entries(InodeId directory_id, const KeyRange& range) {
  require_shared(range, {directory_id, directory_id});
}

InodeId LeaseCheck::require_name(InodeId directory_id, const EntryName& name) {
  LeaseNeed need{.range = make_key_range(directory_id, name.position),
                 .mode = proto::LEASE_MODE_SHARED,
                 .is_held = is_readable(session_.cache.get_mode({directory_id, name.position})),
                 .is_mergeable = true};
  InodeId child_id = 0;
  if (!need.is_held) {
    child_id = session_.acquirer.get_snapshots()
                   .find_hot_entry(directory_id, name.name, needs_.start_time.value_or(start_time_))
                   .child_id;
    // A child that was not granted with the snapshot may have been destroyed since.
    need.is_held = child_id != 0 && is_hot(child_id) &&
                   is_readable(session_.cache.get_mode({child_id, kAccessPosition}));
  }
  require_mode(need, {directory_id, directory_id});
  return need.is_held ? child_id : 0;
}

void LeaseCheck::require_object_change(InodeId inode_id, bool is_access_changed,
                                       InodeId directory_id) {
  if (const Inode* file = session_.cache.find_inode(inode_id);
      file != nullptr && file->page_reservation && directory_id == 0 && !skips_missing_leases_ &&
      session_.recalls.is_writing_back(inode_id)) {
    require_write_back(inode_id, is_access_changed);
    return;
  }
  const LeaseMiss miss{inode_id, directory_id};
  require_exclusive({inode_id, kStatusPosition}, miss);
  if (is_access_changed) {
    require_exclusive({inode_id, kAccessPosition}, miss);
  } else {
    require_access(inode_id, directory_id);
  }
  const Inode* inode = directory_id == 0 ? session_.cache.find_inode(inode_id) : nullptr;
  if (inode == nullptr) {
    return;
  }
  if (needs_.was_denied && !inode->is_directory()) {
    // The file's first link may be out of the credential's reach. Only edge saves need the pins.
    is_edge_backed_ = false;
  } else {
    require_pins(inode->get_parent_id());
  }
}

void LeaseCheck::require_write_back(InodeId inode_id, bool is_access_changed) {
  const LeaseMode access_mode = session_.cache.get_mode({inode_id, kAccessPosition});
  if (!is_exclusive(session_.cache.get_mode({inode_id, kStatusPosition})) ||
      !(is_access_changed ? is_exclusive(access_mode) : is_readable(access_mode))) {
    require_exclusive({inode_id, kStatusPosition}, {inode_id});
    require_exclusive({inode_id, kAccessPosition}, {inode_id});
    return;
  }
  skips_missing_leases_ = true;
  require_object_change(inode_id, is_access_changed);
  skips_missing_leases_ = false;
}

// Reserved pages need the exclusive lease anyway.
bool LeaseCheck::may_merge_change(const Inode* file) const {
  return !needs_.was_denied &&
         (file == nullptr || !(file->is_directory() || file->page_reservation));
}

void LeaseCheck::require_time_change(InodeId inode_id) {
  const Inode* file = session_.cache.find_inode(inode_id);
  if (!may_merge_change(file)) {
    require_object_change(inode_id, /*is_access_changed=*/false);
    return;
  }
  changes_hot_file_ = require_mergeable_key({inode_id, kStatusPosition}, {inode_id});
  require_access(inode_id);
  if (!changes_hot_file_ && file != nullptr) {
    require_pins(file->get_parent_id());
  }
}

void LeaseCheck::require_link_change(InodeId inode_id, InodeId directory_id) {
  const Inode* file = session_.cache.find_inode(inode_id);
  if (!may_merge_change(file)) {
    require_object_change(inode_id, /*is_access_changed=*/true, directory_id);
    return;
  }
  require_mergeable_key({inode_id, kStatusPosition}, {inode_id, directory_id});
  if (require_mergeable_key({inode_id, kAccessPosition}, {inode_id, directory_id})) {
    changes_hot_file_ = true;
  } else if (file != nullptr && directory_id == 0) {
    require_pins(file->get_parent_id());
  }
}

Inode* LeaseCheck::require_new_link(InodeId inode_id) {
  if (!is_hot(inode_id)) {
    require_link_change(inode_id);
    return nullptr;
  }
  const std::optional<Key> key = find_link(*session_.cache.find_inode(inode_id));
  if (!key || needs_.was_denied) {
    require_object_change(inode_id, /*is_access_changed=*/true);
    return nullptr;
  }
  require_entries(key->inode_id, make_key_range(key->inode_id, key->position));
  require_link_change(inode_id);
  return session_.cache.find_inode(key->inode_id);
}

std::optional<Key> LeaseCheck::find_link(const Inode& file) const {
  absl::btree_set<InodeId> parent_ids(file.access.parent_ids().begin(),
                                      file.access.parent_ids().end());
  std::optional<Key> uncached_key;
  if (session_.upper_cache != nullptr) {
    for (const Key key : session_.upper_cache->list_name_keys(file.inode_id)) {
      parent_ids.insert(key.inode_id);
      uncached_key = is_readable(session_.cache.get_mode(key)) ? uncached_key : key;
    }
  }
  for (const InodeId parent_id : parent_ids) {
    const Inode* parent = session_.cache.find_inode(parent_id);
    if (const auto entry =
            parent == nullptr ? std::nullopt : parent->entries.find_child(file.inode_id)) {
      return Key{parent_id, entry->position};
    }
  }
  return uncached_key;
}

void LeaseCheck::require_entry_change(InodeId directory_id, const EntryName& name, bool is_adding) {
  const LeaseMiss miss{
      .inode_id = directory_id, .directory_id = directory_id, .is_adding_entry = is_adding};
  require_exclusive({directory_id, name.position}, miss);
  require_directory_change(miss);
}

EntryTarget LeaseCheck::require_replacement(InodeId directory_id, const EntryName& name) {
  const LeaseMiss miss{
      .inode_id = directory_id, .directory_id = directory_id, .is_adding_entry = true};
  const EntryTarget target =
      is_hot(directory_id)
          ? session_.acquirer.get_snapshots().find_hot_entry(directory_id, name.name)
          : EntryTarget{};
  LeaseNeed need = make_exclusive_need({directory_id, name.position}, directory_id);
  need.is_held = need.is_held || target.child_id != 0;
  need.is_mergeable = true;
  require_mode(need, miss);
  require_directory_change(miss);
  return target;
}

void LeaseCheck::require_directory_change(const LeaseMiss& miss) {
  const InodeId directory_id = miss.directory_id;
  if (require_mergeable_key({directory_id, kStatusPosition}, miss)) {
    require_access(directory_id);
    prefetch_pins(directory_id);
  } else {
    require_pins(directory_id);
  }
}

// A change to a hot directory is not saved on the edges, but later writes to its new file are.
void LeaseCheck::prefetch_pins(InodeId directory_id) {
  LeaseNeeds needs;
  LeaseCheck(session_, needs, start_time_).require_pins(directory_id);
  if (needs.blocking_sequence != 0) {
    require_pins(directory_id);
  } else {
    session_.acquirer.acquire_leases(needs, UINT64_MAX);
  }
}

bool LeaseCheck::require_mergeable_key(Key key, const LeaseMiss& miss) {
  const bool is_merged = is_hot(key.inode_id);
  changes_hot_object_ = changes_hot_object_ || is_merged;
  LeaseNeed need = make_exclusive_need(key, miss.directory_id);
  need.is_held = need.is_held || (is_merged && is_readable(session_.cache.get_mode(key)));
  need.is_mergeable = true;
  require_mode(need, miss);
  return is_merged;
}

void LeaseCheck::require_mode(const LeaseNeed& need, LeaseMiss miss) {
  if (!need.is_held && skips_missing_leases_) {
    is_edge_backed_ = false;
    if (is_exclusive(need.mode)) {  // The lease lacks only its edge backing.
      require_committed(need.range);
    }
    return;
  }
  if (needs_.needs.size() < (need.is_held ? kMaxHeldNeedCount : kMaxNeedCount)) {
    needs_.needs.push_back(need);
  }
  if (need.is_held) {
    require_committed(need.range);
    return;
  }
  is_satisfied_ = false;
  if (!needs_.start_time) {
    needs_.start_time = start_time_;
  }
  if (needs_.first_miss.inode_id == 0) {
    miss.mode = need.mode;
    miss.position = need.range.begin.position;
    if (const Inode* inode = session_.cache.find_inode(miss.inode_id);
        inode != nullptr && miss.directory_id == 0) {
      miss.directory_id = inode->get_parent_id();
    }
    needs_.first_miss = miss;
  }
}

void LeaseCheck::require_shared(const KeyRange& range, const LeaseMiss& miss) {
  require_mode(
      {range, proto::LEASE_MODE_SHARED, is_readable(session_.cache.get_weakest_mode(range))}, miss);
}

void LeaseCheck::require_exclusive(Key key, const LeaseMiss& miss) {
  require_mode(make_exclusive_need(key, miss.directory_id), miss);
}

LeaseNeed LeaseCheck::make_exclusive_need(Key key, InodeId directory_id) {
  const LeaseMode held_mode = session_.cache.get_mode(key);
  if (held_mode != proto::LEASE_MODE_EDGE_BACKED && session_.pipeline.has_edges()) {
    const Inode* inode = session_.cache.find_inode(key.inode_id);
    if (inode != nullptr) {
      session_.sharing.prepare_change(*inode, start_time_);
    }
    const InodeId known_id = inode != nullptr && inode->has_access ? key.inode_id : directory_id;
    changes_shared_object_ = changes_shared_object_ || is_hot(key.inode_id) ||
                             session_.sharing.is_shared(known_id, start_time_);
  }
  const bool prefers_edge_backing = session_.pipeline.has_edges() && !changes_shared_object_;
  // Waiting once for an edge-backed lease costs the round trip that every save would cost without.
  const bool is_held =
      held_mode == proto::LEASE_MODE_EDGE_BACKED ||
      (is_exclusive(held_mode) && !(prefers_edge_backing && should_request_backing(key.inode_id)));
  is_edge_backed_ = is_edge_backed_ && survives_expiry(held_mode);
  return {make_key_range(key.inode_id, key.position),
          prefers_edge_backing ? proto::LEASE_MODE_EDGE_BACKED : proto::LEASE_MODE_EXCLUSIVE,
          is_held};
}

void LeaseCheck::require_pins(InodeId directory_id) {
  ObjectCache& cache = session_.cache;
  for (InodeId inode_id = directory_id; inode_id != 0;) {
    const Inode* inode = cache.find_inode(inode_id);
    if (inode != nullptr && inode->pin_generation == cache.get_pin_generation()) {
      break;
    }
    // After an expiry, the shard lowers an exclusive lease on this key to a pin.
    require_mode({make_key_range(inode_id, kAccessPosition), proto::LEASE_MODE_PINNED,
                  cache.get_mode({inode_id, kAccessPosition}) >= proto::LEASE_MODE_PINNED},
                 {});
    inode_id = inode == nullptr ? 0 : inode->get_parent_id();
  }
  if (Inode* directory =
          is_satisfied_ && !skips_missing_leases_ ? cache.find_inode(directory_id) : nullptr) {
    directory->pin_generation = cache.get_pin_generation();
  }
}

bool LeaseCheck::is_hot(InodeId inode_id) const {
  const Inode* inode = session_.cache.find_inode(inode_id);
  return inode != nullptr && inode->is_hot;
}

bool LeaseCheck::should_request_backing(InodeId inode_id) const {
  const Inode* inode = session_.cache.find_inode(inode_id);
  return inode != nullptr &&
         (!inode->backing_retry_time || *inode->backing_retry_time <= start_time_);
}

}  // namespace epochfs::client
