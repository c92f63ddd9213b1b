#include "client/lease/listing_snapshots.h"

#include <algorithm>
#include <chrono>
#include <map>
#include <optional>

#include "base/probe.h"

namespace epochfs::client {
namespace {

// A directory counts as being changed for this long after its writer has kept the status.
constexpr Duration kWriterTimeout = std::chrono::seconds(2);
constexpr Duration kIdleTimeout = std::chrono::seconds(10);
// All snapshots together, and the records of one prefetch, may each take this fraction of the limit
// of the metadata cache.
constexpr uint64_t kMemoryDivisor = 16;
// Each name is one range of a recall, which the writer handles in one task.
constexpr uint64_t kMaxPrefetchedEntryCount = 4096;

std::optional<uint64_t> find_next_position(const EntryTable& entries, uint64_t position) {
  std::optional<uint64_t> next_position;
  entries.visit_entries(position, [&](const EntryTable::Entry& entry) {
    next_position = entry.position;
    return false;
  });
  return next_position;
}

bool is_listed_name_or_file(const EntryTable& entries, Key key) {
  if (key.position >= kFirstEntryPosition) {
    return find_next_position(entries, key.position) == key.position;
  }
  const std::optional<EntryTable::Entry> entry = entries.find_child(key.inode_id);
  return entry && entry->target.child_type != proto::FILE_TYPE_DIRECTORY;
}

}  // namespace

void ListingSnapshots::record_writer(InodeId directory_id) {
  const TimePoint now = context_.runtime.get_time();
  Directory& directory = directories_[directory_id];
  directory.writer_time = directory.use_time = now;
  if (!timer_.is_pending()) {
    timer_.start_once(kIdleTimeout, [this] { erase_idle_directories(); });
  }
}

void ListingSnapshots::record_leased_listing(InodeId directory_id) {
  leased_listing_times_.get_or_add_value(directory_id) = context_.runtime.get_time();
}

const ListingSnapshot* ListingSnapshots::find_snapshot(InodeId directory_id, uint64_t position,
                                                       TimePoint start_time) {
  const auto element = directories_.find(directory_id);
  if (element == directories_.end()) {
    return nullptr;
  }
  Directory& directory = element->second;
  const ListingSnapshot& snapshot = directory.snapshot;
  if (snapshot.request_time < start_time || position < snapshot.begin_position ||
      (snapshot.end_position != UINT64_MAX && !find_next_position(snapshot.entries, position))) {
    return nullptr;
  }
  directory.use_time = context_.runtime.get_time();
  return &snapshot;
}

SharedOutcome ListingSnapshots::request_snapshot(InodeId directory_id, uint64_t position) {
  const TimePoint now = context_.runtime.get_time();
  const auto element = directories_.find(directory_id);
  if (element == directories_.end() || now - element->second.writer_time > kWriterTimeout ||
      is_exclusive(cache_.get_mode({directory_id, kStatusPosition}))) {
    return nullptr;
  }
  SharedOutcome& outcome = element->second.snapshot_request;
  if (outcome == nullptr || outcome->is_finished()) {
    proto::AcquireRequest request = make_status_read_request(directory_id);
    request.set_priority(context_.clock.get_request_priority());
    proto::ListingRead& read = *request.mutable_listing_read();
    read.set_directory_id(directory_id);
    read.set_first_position(position);
    read.set_limit_bytes(get_limit_bytes() / 2);
    outcome = send_request_(
        get_shard_id(directory_id), std::move(request),
        std::bind_front(&ListingSnapshots::install_snapshot, this, directory_id, position, now));
  }
  return outcome;
}

void ListingSnapshots::install_snapshot(InodeId directory_id, uint64_t position,
                                        TimePoint request_time, const proto::AcquireReply& reply) {
  if (!reply.has_listing()) {
    PROBE("client.listing_snapshot_refused");
    directories_.erase(directory_id);
  }
  const auto element = directories_.find(directory_id);
  // A listing that has started from a snapshot must not continue from one that was read earlier.
  if (element == directories_.end() || reply.generation() < element->second.snapshot.generation) {
    return;
  }
  uint64_t used_bytes = 0;
  for (auto& [other_id, other] : directories_) {
    used_bytes += other.snapshot.entries.get_memory_bytes();
    if (used_bytes > get_limit_bytes() / 2) {
      other.snapshot = {.generation = other.snapshot.generation};
    }
  }
  Directory& directory = element->second;
  ListingSnapshot& snapshot = directory.snapshot;
  // The earlier parts stay only for the prefetch.
  if (position != kFirstEntryPosition) {
    PROBE("client.listing_snapshot_extended");
    directory.writer_time = request_time;
    snapshot.entries.erase_entries(position, UINT64_MAX);
  } else {
    snapshot = {};
    directory.prefetch_position = 0;
  }
  snapshot.begin_position = position;
  snapshot.request_time = request_time;
  snapshot.generation = reply.generation();
  snapshot.end_position = reply.listing().end_position();
  for (const proto::Entry& entry : reply.listing().entries()) {
    snapshot.entries.exchange_target(make_entry_name(entry.name()),
                                     {entry.child_id(), entry.child_type()});
  }
}

bool ListingSnapshots::prefetch_listed_files(InodeId directory_id, Key missing_key) {
  const auto element = directories_.find(directory_id);
  if (element == directories_.end()) {
    return false;
  }
  Directory& directory = element->second;
  const TimePoint now = context_.runtime.get_time();
  if (!is_listed_name_or_file(directory.snapshot.entries, missing_key)) {
    const TimePoint* listing_time = leased_listing_times_.find_value(directory_id);
    return listing_time != nullptr &&
           *listing_time > std::max(directory.snapshot.request_time, now - kIdleTimeout) &&
           request_snapshot(directory_id, kFirstEntryPosition) != nullptr;
  }
  directory.use_time = now;
  if (std::ranges::all_of(directory.prefetch_requests, &RequestOutcome::is_finished)) {
    send_prefetch(directory_id, directory, missing_key.inode_id);
  }
  return true;
}

void ListingSnapshots::send_prefetch(InodeId directory_id, Directory& directory,
                                     InodeId skipped_id) {
  std::map<ShardId, proto::AcquireRequest> requests;
  uint64_t remaining_count =
      std::min(kMaxPrefetchedEntryCount, ObjectCache::estimate_object_count(get_limit_bytes()));
  const auto add_entry = [&](const EntryTable::Entry& entry) {
    if (remaining_count == 0) {
      directory.prefetch_position = entry.position;
      return false;
    }
    const InodeId child_id = entry.target.child_id;
    const bool lacks_name = !is_readable(cache_.get_mode({directory_id, entry.position}));
    const bool lacks_file = entry.target.child_type != proto::FILE_TYPE_DIRECTORY &&
                            child_id != skipped_id &&
                            !is_readable(cache_.get_weakest_mode(make_attribute_range(child_id)));
    if (lacks_name) {
      *requests[get_shard_id(directory_id)].add_desired() =
          make_lease(make_key_range(directory_id, entry.position), proto::LEASE_MODE_SHARED);
    }
    if (lacks_file) {
      requests[get_shard_id(child_id)].mutable_prefetch()->add_root_inode_ids(child_id);
    }
    remaining_count -= lacks_name || lacks_file ? 1 : 0;
    return true;
  };
  directory.snapshot.entries.visit_entries(std::exchange(directory.prefetch_position, 0),
                                           add_entry);
  directory.prefetch_requests.clear();
  for (auto& [shard_id, request] : requests) {
    PROBE("client.listed_files_prefetched");
    request.set_priority(UINT64_MAX);  // Behind every operation.
    proto::Prefetch& prefetch = *request.mutable_prefetch();
    std::ranges::sort(*prefetch.mutable_root_inode_ids());
    prefetch.set_mode(proto::LEASE_MODE_SHARED);
    prefetch.set_record_limit(static_cast<uint32_t>(prefetch.root_inode_ids_size()));
    prefetch.mutable_speculation()->set_follows_listing(true);
    directory.prefetch_requests.push_back(send_request_(shard_id, std::move(request), {}));
  }
}

uint64_t ListingSnapshots::get_limit_bytes() const {
  return context_.get_metadata_limit_bytes() / kMemoryDivisor;
}

void ListingSnapshots::erase_idle_directories() {
  const TimePoint now = context_.runtime.get_time();
  absl::erase_if(directories_, [&](const auto& element) {
    return now - element.second.use_time >= kIdleTimeout;
  });
  if (!directories_.empty()) {
    timer_.start_once(kIdleTimeout, [this] { erase_idle_directories(); });
  }
}

}  // namespace epochfs::client
