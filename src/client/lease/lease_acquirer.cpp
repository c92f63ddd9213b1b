#include "client/lease/lease_acquirer.h"

#include <absl/container/btree_set.h>

#include <algorithm>
#include <utility>

#include "base/probe.h"

namespace epochfs::client {
namespace {

constexpr uint64_t kReplyCacheDivisor = 4;
constexpr uint64_t kMinOptionalLimitBytes = 48 * kKiB;
using Extent = PrefetchPlanner::Plan::Extent;

// How long an exclusive lease is used after the server declined to make it edge-backed.
constexpr Duration kBackingRetryDelay = std::chrono::milliseconds(500);
// Replies to larger prefetches would delay renewals and recalls on the control connection.
constexpr uint32_t kMaxControlRecordCount = 256;
constexpr uint64_t kReplyBytesPerRecord = 64;
// A request that waits long enough to collect more barriers has its grant ignored.
constexpr size_t kMaxBarrierCount = 4096;
// A shard refuses a request whose records exceed 32 MiB. This limit applies to the records of the
// held pins and of the missing ones separately. A later attempt requests the other missing pins.
constexpr uint64_t kMaxPinRecordBytes = 8 * kMiB;

void raise_mode(RangeMap<LeaseMode>& modes, const KeyRange& range, LeaseMode mode) {
  modes.update_runs(
      range, [&](const KeyRange&, LeaseMode& current) { current = std::max(current, mode); });
}

// Returns the first run of keys within `range` whose mode is below `mode`, or an empty range.
KeyRange find_first_gap(const RangeMap<LeaseMode>& leases, const KeyRange& range, LeaseMode mode) {
  KeyRange gap;
  leases.visit_runs(range, [&](const KeyRange& run, LeaseMode held_mode) {
    if (held_mode < mode && gap.is_empty()) {
      gap = run;
    } else if (held_mode < mode && gap.end == run.begin) {
      gap.end = run.end;
    }
  });
  return gap;
}

// Returns how many entries the ranges of several names in `request` may hold, as far as that is
// known.
uint64_t estimate_entry_count(const ObjectCache& cache, const proto::AcquireRequest& request) {
  uint64_t entry_count = 0;
  const auto add_directory = [&](InodeId directory_id) {
    if (const Inode* directory = cache.peek_inode(directory_id)) {
      entry_count += directory->status.entry_count();
    }
  };
  for (const auto* leases : {&request.required(), &request.desired()}) {
    for (const proto::Lease& lease : *leases) {
      const KeyRange range = get_range(lease);
      if (range.end >
          make_key_range(range.begin.inode_id, std::max(range.begin.position, kFirstEntryPosition))
              .end) {
        add_directory(range.begin.inode_id);
      }
    }
  }
  if (request.has_listing_read()) {
    add_directory(request.listing_read().directory_id());
  }
  return std::min<uint64_t>(entry_count, kMaxGrantRecordCount);
}

// Whether a need other than a status read covers the status or an entry of the object.
bool needs_content_lease(const LeaseNeedList& needs, InodeId inode_id) {
  return std::ranges::any_of(needs, [&](const LeaseNeed& need) {
    return !need.is_status_read &&
           need.range.overlaps(make_object_range(inode_id, kStatusPosition));
  });
}

}  // namespace

std::vector<SharedOutcome> LeaseAcquirer::acquire_leases(const LeaseNeeds& needs,
                                                         uint64_t priority) {
  std::vector<SharedOutcome> outcomes;
  absl::btree_set<ShardId> shard_ids;
  for (const LeaseNeed& need : needs.needs) {
    if (!need.is_held) {
      shard_ids.insert(get_shard_id(need.range.begin.inode_id));
    }
  }
  if (!shard_ids.empty()) {
    working_set_.record_miss(needs.first_miss);
  }
  for (const ShardId shard_id : shard_ids) {
    if (SharedOutcome outcome = find_request(shard_id, needs, priority)) {
      outcomes.push_back(std::move(outcome));
      continue;
    }
    PrefetchPlanner::Plan plan = plan_request(shard_id, needs);
    proto::AcquireRequest request = build_request(shard_id, needs, plan.extent);
    request.set_priority(priority);
    request.set_distinguishes_orphans(needs.was_denied);
    if (plan.prefetch) {
      *request.mutable_prefetch() = *std::move(plan.prefetch);
    }
    outcomes.push_back(send_request(shard_id, std::move(request)));
    if (needs.was_denied) {
      requests_.back().exact_needs = needs.needs;
    }
  }
  return outcomes;
}

SharedOutcome LeaseAcquirer::acquire_shared_key(Key key, uint64_t priority) {
  proto::AcquireRequest request;
  *request.add_required() =
      make_lease(make_key_range(key.inode_id, key.position), proto::LEASE_MODE_SHARED);
  request.set_priority(priority);
  paths_.add_entry_hint(key.inode_id, request);
  if (std::optional<proto::LookupProof> proof = paths_.find_proof(key.inode_id)) {
    *request.mutable_lookup_proof() = *std::move(proof);
  }
  return send_request(get_shard_id(key.inode_id), std::move(request));
}

SharedOutcome LeaseAcquirer::acquire_fresh_ids(ShardId shard_id, uint32_t id_count,
                                               GrantHandler on_grant) {
  proto::AcquireRequest request;
  request.set_fresh_inode_count(id_count);
  return send_request(shard_id, std::move(request), std::move(on_grant));
}

std::optional<TimePoint> LeaseAcquirer::find_request_time(Key key, LeaseMode limit) const {
  for (auto element = requests_by_object_.lower_bound({key.inode_id, 0});
       element != requests_by_object_.end() && element->first.first == key.inode_id; ++element) {
    if (element->second->required.get_value(key) > limit) {
      return element->second->send_time;
    }
  }
  return std::nullopt;
}

bool LeaseAcquirer::has_mutation_request() const {
  return std::ranges::any_of(requests_, [](const Request& request) {
    LeaseMode max_mode = proto::LEASE_MODE_NONE;
    request.required.visit_runs(
        kAllKeys, [&](const KeyRange&, LeaseMode mode) { max_mode = std::max(max_mode, mode); });
    return max_mode > proto::LEASE_MODE_SHARED;
  });
}

void LeaseAcquirer::send_prefetch(ShardId shard_id, proto::Prefetch prefetch,
                                  PrefetchStream::Completion on_done) {
  proto::AcquireRequest request;
  *request.mutable_prefetch() = std::move(prefetch);
  pages_.send_prefetch(shard_id, std::move(request), std::move(on_done));
}

void LeaseAcquirer::send_background_request(ShardId shard_id, proto::AcquireRequest request,
                                            GrantDecoder decoder, GrantCompletion on_done) {
  request.set_priority(UINT64_MAX);  // Behind every operation.
  send_request(shard_id, std::move(request), {}, std::move(on_done), std::move(decoder));
}

StatusSnapshots::RequestSender LeaseAcquirer::make_request_sender() {
  return [this](ShardId shard_id, proto::AcquireRequest request, GrantHandler on_grant) {
    return send_request(shard_id, std::move(request), std::move(on_grant));
  };
}

PrefetchPlanner::Plan LeaseAcquirer::plan_request(ShardId shard_id, const LeaseNeeds& needs) {
  const LeaseMiss& miss = needs.first_miss;
  if (needs.was_denied || working_set_.is_restoring() || get_shard_id(miss.inode_id) != shard_id ||
      (miss.mode == proto::LEASE_MODE_SHARED &&
       listings_.prefetch_listed_files(miss.directory_id, {miss.inode_id, miss.position})) ||
      snapshots_.contains(miss.inode_id)) {
    return {};
  }
  return planner_.plan_request(miss);
}

SharedOutcome LeaseAcquirer::find_request(ShardId shard_id, const LeaseNeeds& needs,
                                          uint64_t priority) const {
  const bool is_mutation = std::ranges::any_of(needs.needs, is_exclusive, &LeaseNeed::mode);
  const auto is_sufficient = [&](const Request& candidate) {
    // A younger operation's request may wait behind one that waits for this operation. An exclusive
    // one also waits for other readers, which may be unresponsive.
    return candidate.shard_id == shard_id && candidate.priority <= priority &&
           (is_mutation || !candidate.is_exclusive) &&
           (!needs.was_denied ||
            (candidate.exact_needs && are_same_needs(*candidate.exact_needs, needs.needs))) &&
           std::ranges::all_of(needs.needs, [&](const LeaseNeed& need) {
             return need.is_held || get_shard_id(need.range.begin.inode_id) != shard_id ||
                    find_first_gap(candidate.required, need.range, need.mode).is_empty();
           });
  };
  const InodeId inode_id =
      std::ranges::find_if(needs.needs, [&](const LeaseNeed& need) {
        return !need.is_held && get_shard_id(need.range.begin.inode_id) == shard_id;
      })->range.begin.inode_id;
  for (auto element = requests_by_object_.lower_bound({inode_id, 0});
       element != requests_by_object_.end() && element->first.first == inode_id; ++element) {
    if (is_sufficient(*element->second)) {
      return element->second->outcome;
    }
  }
  return nullptr;
}

proto::AcquireRequest LeaseAcquirer::build_request(ShardId shard_id, const LeaseNeeds& needs,
                                                   Extent extent) const {
  // The held leases are required too, so that the grant gives the operation all of them at once.
  absl::btree_map<InodeId, RangeMap<LeaseMode>> required_by_object;
  absl::btree_map<InodeId, bool> is_mergeable_by_object;
  proto::AcquireRequest request;
  uint64_t held_pin_bytes = 0;
  uint64_t missing_pin_bytes = 0;
  for (const LeaseNeed& need : needs.needs) {
    const InodeId inode_id = need.range.begin.inode_id;
    if (get_shard_id(inode_id) != shard_id) {
      continue;
    }
    if (const Inode* ancestor =
            need.mode == proto::LEASE_MODE_PINNED ? cache_.find_inode(inode_id) : nullptr) {
      uint64_t& pin_bytes = need.is_held ? held_pin_bytes : missing_pin_bytes;
      if (pin_bytes >= kMaxPinRecordBytes) {
        continue;
      }
      pin_bytes += ancestor->access_bytes;
    }
    raise_mode(required_by_object[inode_id], need.range, need.mode);
    if (needs.was_denied && !need.is_held) {
      paths_.add_entry_hint(inode_id, request);
    }
    if (is_exclusive(need.mode) && need.range.contains(Key{inode_id, kStatusPosition})) {
      is_mergeable_by_object.try_emplace(inode_id, true).first->second &= need.is_mergeable;
    }
  }
  for (const auto& [inode_id, is_mergeable] : is_mergeable_by_object) {
    if (is_mergeable) {
      request.add_mergeable_inode_ids(inode_id);
    }
  }
  for (const LeaseNeed& need : needs.needs) {
    if (const InodeId inode_id = need.range.begin.inode_id;
        need.is_status_read && get_shard_id(inode_id) == shard_id &&
        request.status_read_ids_size() < kMaxStatusReadCount &&
        !needs_content_lease(needs.needs, inode_id)) {
      request.add_status_read_ids(inode_id);
    }
  }
  for (const auto& [inode_id, required] : required_by_object) {
    required.visit_runs(make_object_range(inode_id), [&](const KeyRange& range, LeaseMode mode) {
      if (mode != proto::LEASE_MODE_NONE) {
        *request.add_required() = make_lease(range, mode);
      }
    });
  }
  // The shard may grant only a prefix of a range of entries, so a missing name is also required by
  // itself.
  for (const LeaseNeed& need : needs.needs) {
    const Key key = need.range.begin;
    if (!need.is_held && get_shard_id(key.inode_id) == shard_id &&
        key.position >= kFirstEntryPosition &&
        need.range == make_key_range(key.inode_id, key.position) &&
        required_by_object.at(key.inode_id).get_run(key).first.begin != key) {
      *request.add_required() = make_lease(need.range, need.mode);
    }
  }
  if (extent != Extent::kMissingKeys) {
    widen_request(needs.first_miss, extent, request);
  }
  return request;
}

void LeaseAcquirer::widen_request(const LeaseMiss& miss, Extent extent,
                                  proto::AcquireRequest& request) const {
  const Inode* inode = cache_.find_inode(miss.inode_id);
  const bool is_entry_miss = miss.directory_id == miss.inode_id;
  if (is_exclusive(miss.mode) && !is_entry_miss) {
    // Holding the unused keys of a file too keeps the leases on neighbouring files contiguous.
    if (inode != nullptr && inode->has_access && !inode->is_directory()) {
      *request.add_desired() = make_lease(make_object_range(miss.inode_id), miss.mode);
    }
    return;
  }
  // The shard grants a prefix of a large range, so each request continues at the first gap.
  const KeyRange gap = find_first_gap(
      cache_.get_leases(),
      make_object_range(miss.inode_id, is_entry_miss ? kStatusPosition + 1 : kAccessPosition),
      miss.mode);
  if (gap.is_empty()) {
    return;
  }
  const KeyRange remainder = make_object_range(miss.inode_id, gap.begin.position);
  // A writer that lacks only the status leaves the names that a reader holds.
  *(miss.position >= kFirstEntryPosition && extent == Extent::kRequireEntries
        ? request.add_required()
        : request.add_desired()) = make_lease(remainder, miss.mode);
}

SharedOutcome LeaseAcquirer::send_request(ShardId shard_id, proto::AcquireRequest message,
                                          GrantHandler on_grant, GrantCompletion on_done,
                                          GrantDecoder decoder) {
  const uint64_t number = ++context_.counters.lease_request_count;
  const Sequence committed_sequence = pipeline_.get_committed_sequence();
  erase_committed_barriers();
  const auto request = requests_.insert(requests_.end(), {.number = number,
                                                          .shard_id = shard_id,
                                                          .priority = message.priority(),
                                                          .send_time = context_.runtime.get_time(),
                                                          .after_sequence = committed_sequence,
                                                          .barriers = uncommitted_barriers_});
  for (const proto::Lease& lease : message.required()) {
    // Only a prefix of a long range is certain to be granted; a repeated request then continues.
    raise_mode(request->required, get_range(lease), lease.mode());
    request->is_exclusive = request->is_exclusive || is_exclusive(lease.mode());
    requests_by_object_[{lease.begin_inode_id(), number}] = &*request;
    request->after_sequence =
        std::max(request->after_sequence, get_released_sequence(get_range(lease)));
  }
  for (const InodeId inode_id : message.committed_status_ids()) {
    request->after_sequence =
        std::max(request->after_sequence, get_released_sequence(make_object_range(inode_id)));
  }
  const uint64_t record_limit =
      message.prefetch().record_limit() + estimate_entry_count(cache_, message);
  // Records can be large, and the replies to all outstanding requests can arrive at once.
  message.set_optional_limit_bytes(static_cast<uint32_t>(std::clamp<uint64_t>(
      context_.get_metadata_limit_bytes() / kReplyCacheDivisor / requests_.size(),
      kMinOptionalLimitBytes, UINT32_MAX)));
  proto::ShardRequest shard_request;
  shard_request.set_may_free_space(
      is_exclusive(message.prefetch().mode()) ||
      std::ranges::any_of(message.required(), is_exclusive, &proto::Lease::mode));
  *shard_request.mutable_acquire() = std::move(message);
  // `grant` is null after a failure.
  auto finish_request = [this, request, on_grant = std::move(on_grant),
                         on_done = std::move(on_done)](proto::AcquireReply* grant) {
    if (grant != nullptr) {
      install_grant(*request, *grant);
      if (on_grant) {
        on_grant(*grant);
      }
    }
    erase_request(request);
    if (on_done) {
      on_done(grant != nullptr ? static_cast<uint64_t>(grant->objects_size()) : 0);
    }
  };
  request->outcome = requester_.send_request(
      std::move(shard_request),
      {.shard_id = shard_id,
       .after_sequence = request->after_sequence,
       .channel = record_limit > kMaxControlRecordCount ? Channel::kBulk : Channel::kControl,
       .expected_reply_bytes = record_limit * kReplyBytesPerRecord},
      [this, finish_request = std::move(finish_request),
       decoder = std::move(decoder)](Result<proto::ShardReply> reply) {
        if (!reply || !decoder) {
          finish_request(reply ? reply->mutable_acquire() : nullptr);
          return;
        }
        decoder(std::move(*reply->mutable_acquire()), [this,
                                                       finish_request](proto::AcquireReply grant) {
          // In any other order, the cache would pack each page several times.
          std::ranges::sort(grant.mutable_objects()->pointer_begin(),
                            grant.mutable_objects()->pointer_end(), {}, &proto::Object::inode_id);
          finish_request(&grant);
          context_.retry_operations();
        });
      });
  return request->outcome;
}

void LeaseAcquirer::install_grant(const Request& request, proto::AcquireReply& reply) {
  RangeMap<LeaseMode> granted;
  for (const proto::Lease& lease : reply.leases()) {
    granted.assign_value(get_range(lease), lease.mode());
  }
  for (const LeaseBarrier& barrier : request.barriers) {
    if (request.precedes_barrier(reply.generation(), barrier)) {
      granted.update_runs(barrier.range, [&](const KeyRange& run, LeaseMode& mode) {
        if (mode > barrier.limit) {
          PROBE("client.grant_limited_by_barrier");
          if (mode == proto::LEASE_MODE_EDGE_BACKED) {
            ignored_ranges_.push_back(run);
          }
          mode = barrier.limit;
        }
      });
    }
  }
  while (ignored_ranges_.size() > kMaxBarrierCount) {
    ignored_ranges_.pop_front();
  }
  for (const proto::Object& object : reply.objects()) {
    context_.clock.record_change_time(object.status().change_time_ns());
    if (object.has_status() && !object.is_hot()) {
      snapshots_.erase_statuses(make_attribute_range(object.inode_id()));
    }
  }
  cache_.install_grant(granted, request.required, *reply.mutable_objects());
  install_snapshots(request, reply);
  paths_.record_proofs(reply, cache_);
  watches_.record_grant(reply);

  const TimePoint retry_time = context_.runtime.get_time() + kBackingRetryDelay;
  request.required.visit_runs(kAllKeys, [&](const KeyRange& range, LeaseMode mode) {
    if (mode == proto::LEASE_MODE_EDGE_BACKED) {
      cache_.update_inodes(range, [&](Inode& inode) { inode.backing_retry_time = retry_time; });
    }
  });
  new_grants_.push_back(std::move(granted));
}

void LeaseAcquirer::erase_request(std::list<Request>::iterator request) {
  request->required.visit_runs(kAllKeys, [&](const KeyRange& range, LeaseMode mode) {
    // The ranges of neighboring objects may have coalesced.
    for (InodeId inode_id = range.begin.inode_id;
         mode != proto::LEASE_MODE_NONE && Key{inode_id, 0} < range.end; ++inode_id) {
      requests_by_object_.erase({inode_id, request->number});
    }
  });
  requests_.erase(request);
}

void LeaseAcquirer::install_snapshots(const Request& request, const proto::AcquireReply& reply) {
  for (const proto::StatusSnapshot& snapshot : reply.snapshots()) {
    const InodeId inode_id = snapshot.inode_id();
    const auto outdates_snapshot = [&](const LeaseBarrier& barrier) {
      return request.precedes_barrier(reply.generation(), barrier) &&
             barrier.range.overlaps(make_attribute_range(inode_id));
    };
    if (snapshot.source() == proto::StatusSnapshot::SOURCE_COMMITTED ||
        std::ranges::any_of(request.barriers, outdates_snapshot)) {
      continue;
    }
    context_.clock.record_change_time(snapshot.status().change_time_ns());
    snapshots_.install_status(snapshot, reply.generation(), request.send_time);
    if (const Inode* inode = cache_.find_inode(inode_id);
        inode != nullptr && inode->is_directory() &&
        snapshot.source() == proto::StatusSnapshot::SOURCE_BARRIER) {
      listings_.record_writer(inode_id);
    }
    const KeyRange entries = make_object_range(inode_id, kFirstEntryPosition);
    if (find_first_gap(request.required, entries, proto::LEASE_MODE_SHARED) != entries &&
        snapshots_.count_leased_name(inode_id)) {
      proto::ShardRequest release;
      *release.mutable_relinquish()->add_limits() = make_lease(entries, proto::LEASE_MODE_NONE);
      requester_.send_request(std::move(release), {.shard_id = request.shard_id},
                              [](const Result<proto::ShardReply>&) {});
    }
  }
}

void LeaseAcquirer::add_barrier(const LeaseBarrier& barrier) {
  erase_committed_barriers();
  snapshots_.erase_statuses(barrier.range);
  for (Request& request : requests_) {
    // An eviction outdates no grant that is read after the evicted state was committed.
    if (request.shard_id != get_shard_id(barrier.range.begin.inode_id) ||
        (barrier.generation == 0 && barrier.sequence <= request.after_sequence)) {
      continue;
    }
    if (request.barriers.size() >= kMaxBarrierCount + uncommitted_barriers_.size()) {
      request.barriers = {{.range = kAllKeys, .generation = UINT64_MAX}};
    }
    request.barriers.push_back(barrier);
  }
  if (barrier.sequence > pipeline_.get_committed_sequence()) {
    add_uncommitted_barrier(barrier);
  }
}

void LeaseAcquirer::add_uncommitted_barrier(const LeaseBarrier& barrier) {
  uncommitted_barriers_.push_back(barrier);
  released_sequences_.update_runs(barrier.range, [&](const KeyRange&, Sequence& sequence) {
    sequence = std::max(sequence, barrier.sequence);
  });
}

void LeaseAcquirer::erase_committed_barriers() {
  const Sequence committed_sequence = pipeline_.get_committed_sequence();
  if (std::exchange(erased_sequence_, committed_sequence) == committed_sequence) {
    return;
  }
  released_sequences_ = {};
  for (const LeaseBarrier& barrier : std::exchange(uncommitted_barriers_, {})) {
    if (barrier.sequence > committed_sequence) {
      add_uncommitted_barrier(barrier);
    }
  }
}

Sequence LeaseAcquirer::get_released_sequence(const KeyRange& range) const {
  Sequence sequence = 0;
  released_sequences_.visit_runs(
      range, [&](const KeyRange&, Sequence released) { sequence = std::max(sequence, released); });
  return sequence;
}

}  // namespace epochfs::client
