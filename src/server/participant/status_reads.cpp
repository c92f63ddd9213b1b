#include "server/participant/status_reads.h"

#include <algorithm>
#include <utility>

#include "base/probe.h"
#include "base/units.h"
#include "model/key.h"

namespace epochfs::server {
namespace {

constexpr uint64_t kMaxListingBytes = kMiB;
constexpr uint64_t kListedEntryBytes = 32;  // Without the name.

// Returns whether `request` required exactly `old_range` in shared mode.
bool replace_required_range(proto::AcquireRequest& request, const KeyRange& old_range,
                            const KeyRange& new_range) {
  for (proto::Lease& lease : *request.mutable_required()) {
    if (lease.mode() == proto::LEASE_MODE_SHARED && get_range(lease) == old_range) {
      lease = make_lease(new_range, lease.mode());
      return true;
    }
  }
  return false;
}

}  // namespace

void StatusReads::pass_barrier(InodeId inode_id, SessionId holder_id,
                               const proto::ReleaseRequest& release,
                               proto::AcquireRequest& request) {
  auto& read_ids = *request.mutable_status_read_ids();
  const auto read_id = std::find(read_ids.begin(), read_ids.end(), inode_id);
  if (release.generation() <= arrival_generation_ || read_id == read_ids.end()) {
    return;
  }
  // A request that cannot use the barrier must not let the holder keep the status again.
  read_ids.erase(read_id);
  if (replace_required_range(request, make_attribute_range(inode_id),
                             make_key_range(inode_id, kAccessPosition))) {
    PROBE("participant.status_barrier_passed");
    barriers_.push_back({inode_id, holder_id, release.barrier_sequence()});
  }
}

void StatusReads::require_overtaken_statuses(const ShardObjectStore& objects,
                                             proto::AcquireRequest& request) {
  std::erase_if(barriers_, [&](const Barrier& barrier) {
    if (proto::Object record; objects.read_inode(barrier.inode_id, record) &&
                              record.status().version().session_id() == barrier.holder_id &&
                              record.status().version().sequence() <= barrier.sequence) {
      return false;
    }
    PROBE("participant.status_barrier_overtaken");
    replace_required_range(request, make_key_range(barrier.inode_id, kAccessPosition),
                           make_attribute_range(barrier.inode_id));
    return true;
  });
}

void StatusReads::add_snapshots(const ShardObjectStore& objects, const PathCheck* paths,
                                const proto::AcquireRequest& request,
                                proto::AcquireReply& grant) const {
  const auto add_snapshot = [&](InodeId inode_id, proto::StatusSnapshot::Source source) {
    if (proto::Object record; objects.read_inode(inode_id, record)) {
      proto::StatusSnapshot& snapshot = *grant.add_snapshots();
      snapshot.set_inode_id(inode_id);
      snapshot.set_allocated_status(record.release_status());
      snapshot.set_source(source);
    }
  };
  for (const Barrier& barrier : barriers_) {
    add_snapshot(barrier.inode_id, proto::StatusSnapshot::SOURCE_BARRIER);
  }
  for (const InodeId inode_id : request.committed_status_ids()) {
    if (paths == nullptr || (paths->is_reachable(inode_id) && paths->is_unchanged(inode_id))) {
      add_snapshot(inode_id, proto::StatusSnapshot::SOURCE_COMMITTED);
    }
  }
}

void StatusReads::add_listing(const ShardTables& tables, SessionId session_id,
                              CredentialRights rights, const proto::ListingRead& read,
                              proto::AcquireReply& grant) const {
  const InodeId directory_id = read.directory_id();
  const auto directory = std::ranges::find(grant.objects(), directory_id, &proto::Object::inode_id);
  if (directory == grant.objects().end() || !directory->has_access() ||
      !rights.may_read(directory->access()) || tables.hot_objects.contains(directory_id)) {
    return;
  }
  if (tables.leases.get_mode(session_id, {directory_id, kStatusPosition}) !=
          proto::LEASE_MODE_SHARED &&
      std::ranges::count(barriers_, directory_id, &Barrier::inode_id) == 0) {
    return;
  }
  PROBE("participant.listing_read");
  proto::ListingPart& listing = *grant.mutable_listing();
  listing.set_end_position(UINT64_MAX);
  const uint64_t limit_bytes = std::clamp<uint64_t>(read.limit_bytes(), 1, kMaxListingBytes);
  uint64_t size_bytes = 0;
  Key previous_key;
  const auto add_entry = [&](const EntryRecord& record) {
    // Names with equal hashes share a key, so they stay together.
    if (std::exchange(previous_key, record.key) != record.key && size_bytes >= limit_bytes) {
      listing.set_end_position(record.key.position);
      return false;
    }
    record.write_message(*listing.add_entries());
    size_bytes += kListedEntryBytes + record.name.size();
    return true;
  };
  tables.objects.visit_entries(
      make_object_range(directory_id, std::max(read.first_position(), kFirstEntryPosition)),
      add_entry);
}

}  // namespace epochfs::server
