#include "client/operation/lease_check.h"

#include <algorithm>

#include "base/probe.h"

namespace epochfs::client {
namespace {

// A shard limits the ranges in one request. An operation in a very deep directory omits its further
// needs, the held ones first, and names the missing ones in a later attempt.
constexpr size_t kMaxHeldNeedCount = 1024;
constexpr size_t kMaxNeedCount = 2 * kMaxHeldNeedCount;
constexpr int kMaxComparedParentCount = 256;

// Returns the weakest lease on the access keys of a directory and its ancestors, at most a pin.
// Returns LEASE_MODE_NONE unless the credential is known to be able to search them all.
LeaseMode get_path_mode(Session& session, InodeId directory_id) {
  LeaseMode mode = proto::LEASE_MODE_PINNED;
  for (InodeId inode_id = directory_id; inode_id != 0;) {
    const Inode* inode = session.cache.peek_inode(inode_id);
    if (inode != nullptr && inode->pin_generation == session.cache.get_pin_generation()) {
      break;
    }
    mode = std::min(mode, session.cache.get_mode({inode_id, kAccessPosition}));
    if (inode == nullptr || !inode->has_access || !is_readable(mode) ||
        !session.rights.may_search(inode->access)) {
      return proto::LEASE_MODE_NONE;
    }
    inode_id = inode->get_parent_id();
  }
  return mode;
}

// The pins of any one link suffice. A cut office may hold a directory above another link
// exclusively, which no session can do on a path that this one has leased.
InodeId select_parent_to_pin(Session& session, const Inode& file) {
  InodeId best_id = file.get_parent_id();
  LeaseMode best_mode = proto::LEASE_MODE_NONE;
  const auto& parent_ids = file.access.parent_ids();
  int parent_count = 0;
  for (auto parent_id = parent_ids.begin();
       file.has_access && parent_id != parent_ids.end() && best_mode != proto::LEASE_MODE_PINNED &&
       parent_count < kMaxComparedParentCount;
       parent_id = std::upper_bound(parent_id, parent_ids.end(), *parent_id), ++parent_count) {
    if (const LeaseMode mode = get_path_mode(session, *parent_id); mode > best_mode) {
      best_id = *parent_id;
      best_mode = mode;
    }
  }
  return best_id;
}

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
    if (skips_commit_wait_ && session_.lease.is_renewal_overdue()) {
      // A waiting write-back would keep the other pages of its file cached beyond the lease. This
      // one depends on a mutation that the edges may lack, so only a commit saves it.
      PROBE("client.write_back_follows_pending_mutation");
      is_edge_backed_ = false;
      return;
    }
    PROBE("client.call_waits_for_pending_mutation");
    needs_.blocking_sequence = sequence;
    is_blocked_ = true;
    is_satisfied_ = false;
  }
}

void LeaseCheck::require_entries(InodeId directory_id, const KeyRange& range) {
  require_shared(range, {directory_id, directory_id});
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
  if (inode->access.parent_ids_size() <= 1) {
    require_pins(inode->get_parent_id());
    return;
  }
  // The selected link may be out of the credential's reach. Only edge saves need the pins.
  const InodeId other_closed_id = std::exchange(closed_ancestor_id_, 0);
  if (needs_.was_denied) {
    is_edge_backed_ = false;
  } else {
    require_pins(select_parent_to_pin(session_, *inode));
  }
  const bool is_closed = std::exchange(closed_ancestor_id_, other_closed_id) != 0;
  if ((is_closed || needs_.was_denied) && is_satisfied_ && !skips_missing_leases_) {
    require_reachable_link(*inode);
  }
}

// Only the shard knows all paths. It checks them even for a lease that the session has.
void LeaseCheck::require_reachable_link(const Inode& file) {
  SharedOutcome& request = needs_.reachability_request;
  if (request == nullptr) {
    request =
        session_.acquirer.acquire_shared_key({file.inode_id, kAccessPosition}, /*priority=*/0);
  }
  if (!request->is_finished()) {
    is_satisfied_ = false;
  } else if (request->error) {
    closed_ancestor_id_ = file.get_parent_id();
  }
}

bool LeaseCheck::has_other_searchable_link(const Inode& file, InodeId directory_id) const {
  return std::ranges::count(file.access.parent_ids(), directory_id) > 1 ||
         std::ranges::any_of(file.access.parent_ids(), [&](InodeId parent_id) {
           return parent_id != directory_id && is_readable(get_path_mode(session_, parent_id));
         });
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

void LeaseCheck::record_new_size(const Inode& file, uint64_t size_bytes) {
  if (size_bytes != file.status.size_bytes() &&
      session_.acquirer.get_watches().has_watchers(file.inode_id)) {
    watched_file_id_ = file.inode_id;
  }
}

void LeaseCheck::record_owner_or_path_change(const Inode& inode) {
  is_save_required_ |= session_.acquirer.get_watches().has_watchers(inode.inode_id);
}

void LeaseCheck::require_entry_change(InodeId directory_id, const EntryName& name, bool is_adding) {
  const LeaseMiss miss{
      .inode_id = directory_id, .directory_id = directory_id, .is_adding_entry = is_adding};
  require_exclusive({directory_id, name.position}, miss);
  const bool is_merged = is_hot(directory_id);
  changes_hot_object_ = changes_hot_object_ || is_merged;
  LeaseNeed status = make_exclusive_need({directory_id, kStatusPosition}, directory_id);
  status.is_held = status.is_held || is_merged;
  status.is_mergeable = true;
  require_mode(status, miss);
  require_pins(directory_id);
  if (const Inode* directory = is_satisfied_ && must_wait_for_commit()
                                   ? session_.cache.find_inode(directory_id)
                                   : nullptr;
      directory != nullptr && directory->status.subdirectory_count() == 0) {
    session_.unused_leases.record_shared_directory(directory_id, start_time_);
  }
}

void LeaseCheck::require_mode(const LeaseNeed& need, LeaseMiss miss) {
  if (!need.is_held && skips_missing_leases_) {
    is_edge_backed_ = false;
    lacks_pin_ = lacks_pin_ || need.mode == proto::LEASE_MODE_PINNED;
    if (is_exclusive(need.mode)) {  // The lease lacks only its edge backing.
      require_committed(need.range);
    }
    return;
  }
  if (needs_.needs.size() < (need.is_held ? kMaxHeldNeedCount : kMaxNeedCount)) {
    needs_.needs.push_back(need);
  }
  if (need.is_held) {
    if (!skips_commit_wait_ || need.mode != proto::LEASE_MODE_PINNED) {
      require_committed(need.range);
    }
    return;
  }
  is_satisfied_ = false;
  if (need.mode > proto::LEASE_MODE_SHARED) {
    session_.unused_leases.record_demand(start_time_);
  }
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
  if (const Inode* object =
          key.position == kStatusPosition ? session_.cache.find_inode(key.inode_id) : nullptr;
      object != nullptr && object->last_change_sequence == 0) {
    session_.unused_leases.record_demand(start_time_);
  }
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
  // But it would arrive only after a recall, which may be waiting for the rest of this write.
  const bool is_held =
      held_mode == proto::LEASE_MODE_EDGE_BACKED ||
      (is_exclusive(held_mode) && !(prefers_edge_backing && should_request_backing(key.inode_id) &&
                                    !session_.recalls.is_writing_back(key.inode_id)));
  is_edge_backed_ = is_edge_backed_ && survives_expiry(held_mode);
  return {make_key_range(key.inode_id, key.position),
          prefers_edge_backing ? proto::LEASE_MODE_EDGE_BACKED : proto::LEASE_MODE_EXCLUSIVE,
          is_held};
}

void LeaseCheck::require_pins(InodeId directory_id) {
  ObjectCache& cache = session_.cache;
  InodeId closed_id = 0;
  for (InodeId inode_id = directory_id; inode_id != 0;) {
    const Inode* inode = cache.find_inode(inode_id);
    if (inode != nullptr && inode->pin_generation == cache.get_pin_generation()) {
      break;
    }
    if (inode != nullptr && inode->has_access && !session_.rights.may_search(inode->access)) {
      closed_id = inode_id;
    }
    if (inode != nullptr) {
      session_.unused_leases.record_pin_use(*inode, must_wait_for_commit(), start_time_);
    }
    // After an expiry, the shard lowers an exclusive lease on this key to a pin.
    require_mode({make_key_range(inode_id, kAccessPosition), proto::LEASE_MODE_PINNED,
                  cache.get_mode({inode_id, kAccessPosition}) >= proto::LEASE_MODE_PINNED},
                 {});
    inode_id = inode == nullptr ? 0 : inode->get_parent_id();
  }
  if (closed_id != 0) {
    // A write-back completes stores that preceded the closing.
    closed_ancestor_id_ = skips_missing_leases_ ? closed_ancestor_id_ : closed_id;
  } else if (Inode* directory = is_satisfied_ && !skips_missing_leases_
                                    ? cache.find_inode(directory_id)
                                    : nullptr) {
    directory->pin_generation = cache.get_pin_generation();
  }
}

Result<void> LeaseCheck::authorize_ancestors() const {
  if (closed_ancestor_id_ != 0) {
    return make_error(std::errc::permission_denied,
                      "the credential may not search the ancestor inode_id={}",
                      closed_ancestor_id_);
  }
  return {};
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
