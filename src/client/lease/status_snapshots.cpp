#include "client/lease/status_snapshots.h"

#include <algorithm>
#include <chrono>

namespace epochfs::client {
namespace {

constexpr Duration kLeaseRetryInterval = std::chrono::seconds(1);
constexpr Duration kIdleTimeout = std::chrono::seconds(10);
constexpr int kMaxLeasedNameCount = 512;

bool is_in_flight(const SharedOutcome& request) { return request && !request->is_finished(); }

}  // namespace

proto::AcquireRequest make_status_read_request(InodeId inode_id) {
  proto::AcquireRequest request;
  *request.add_required() = make_lease(make_attribute_range(inode_id), proto::LEASE_MODE_SHARED);
  request.add_status_read_ids(inode_id);
  return request;
}

const proto::Status* StatusSnapshots::find_status(InodeId inode_id, TimePoint start_time,
                                                  const StatusOptions& options) {
  const auto element = snapshots_.find(inode_id);
  if (element == snapshots_.end()) {
    return nullptr;
  }
  Snapshot& snapshot = element->second;
  const Inode* inode = cache_.find_inode(inode_id);
  const bool has_fixed_size = inode != nullptr && inode->is_directory();
  if (!options.is_lease_optional && !(snapshot.is_hot && has_fixed_size)) {
    return nullptr;
  }
  if (snapshot.request_time >= start_time) {
    return &snapshot.status;
  }
  // The kernel stores the size in every reply, so that of a file with a writer must be current.
  if (options.needs_current_status || !has_fixed_size) {
    return nullptr;
  }
  if (runtime_.get_time() - snapshot.reply_time > kLeaseRetryInterval &&
      !is_in_flight(snapshot.background_request)) {
    snapshot.background_request = request_status(inode_id);
  }
  return &snapshot.status;
}

SharedOutcome StatusSnapshots::request_status(InodeId inode_id) {
  proto::AcquireRequest request = make_status_read_request(inode_id);
  request.set_priority(UINT64_MAX);
  return send_request_(get_shard_id(inode_id), std::move(request), {});
}

void StatusSnapshots::install_status(const proto::StatusSnapshot& message, uint64_t generation,
                                     TimePoint request_time) {
  Snapshot& snapshot = snapshots_[message.inode_id()];
  // A grant of a later generation was read later, so it is current for both requests.
  if (generation >= snapshot.generation) {
    snapshot.generation = generation;
    snapshot.status = message.status();
    snapshot.is_hot = message.source() == proto::StatusSnapshot::SOURCE_HOT;
  }
  snapshot.request_time = std::max(snapshot.request_time, request_time);
  snapshot.reply_time = runtime_.get_time();
  if (!timer_.is_pending()) {
    timer_.start_once(kIdleTimeout, [this] { erase_unused_snapshots(); });
  }
}

void StatusSnapshots::erase_statuses(const KeyRange& range) {
  auto element = snapshots_.lower_bound(range.begin.inode_id);
  while (element != snapshots_.end() && Key{element->first, kAccessPosition} < range.end) {
    element = range.overlaps(make_attribute_range(element->first)) ? snapshots_.erase(element)
                                                                   : std::next(element);
  }
}

bool StatusSnapshots::count_leased_name(InodeId directory_id) {
  return ++snapshots_.at(directory_id).leased_name_count % kMaxLeasedNameCount == 0;
}

void StatusSnapshots::read_committed_status(InodeId inode_id,
                                            const Client::StatusCallback& on_status) {
  send_committed_read(inode_id, on_status, /*is_retry=*/false);
}

void StatusSnapshots::send_committed_read(InodeId inode_id, const Client::StatusCallback& on_status,
                                          bool is_retry) {
  constexpr Duration kRetryInterval = std::chrono::seconds(1);

  proto::AcquireRequest request;
  request.add_committed_status_ids(inode_id);
  send_request_(get_shard_id(inode_id), std::move(request),
                [=, this](const proto::AcquireReply& reply) {
                  if (!reply.snapshots().empty()) {
                    on_status(is_status_leased(inode_id) ? nullptr : &reply.snapshots(0).status());
                    return;
                  }
                  denied_reads_[inode_id] = on_status;
                  if (!retry_timer_.is_pending()) {
                    retry_timer_.start_once(kRetryInterval, [this] { retry_denied_reads(); });
                  }
                  if (!is_retry) {
                    on_status(nullptr);
                  }
                });
}

void StatusSnapshots::retry_denied_reads() {
  for (const auto& [inode_id, on_status] : std::exchange(denied_reads_, {})) {
    if (watches_.is_watching(inode_id)) {
      send_committed_read(inode_id, on_status, /*is_retry=*/true);
    }
  }
}

bool StatusSnapshots::is_status_leased(InodeId inode_id) const {
  return is_readable(cache_.get_mode({inode_id, kStatusPosition}));
}

void StatusSnapshots::erase_unused_snapshots() {
  const TimePoint now = runtime_.get_time();
  absl::erase_if(snapshots_, [&](const auto& element) {
    return now - element.second.reply_time >= kIdleTimeout &&
           !is_in_flight(element.second.background_request);
  });
  if (!snapshots_.empty()) {
    timer_.start_once(kIdleTimeout, [this] { erase_unused_snapshots(); });
  }
}

}  // namespace epochfs::client
