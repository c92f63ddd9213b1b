#include "client/lease/watch_table.h"

#include <algorithm>
#include <iterator>
#include <utility>

#include "model/limits.h"

namespace epochfs::client {

void WatchTable::start_watch(InodeId inode_id, proto::ReleaseRequest& release) {
  own_ids_.insert(inode_id);
  stopped_ids_.erase(inode_id);
  release.add_watched_inode_ids(inode_id);
  release.set_watch_number(++last_watch_number_);
}

void WatchTable::stop_watch(InodeId inode_id) {
  if (own_ids_.erase(inode_id) == 0) {
    return;
  }
  stopped_ids_.insert(inode_id);
  if (!timer_.is_pending()) {
    timer_.start_once(Duration::zero(), [this] { send_stopped_watches(); });
  }
}

void WatchTable::send_stopped_watches() {
  for (auto inode_id = stopped_ids_.begin(); inode_id != stopped_ids_.end();) {
    const ShardId shard_id = get_shard_id(*inode_id);
    proto::ShardRequest request;
    proto::RelinquishRequest& relinquish = *request.mutable_relinquish();
    relinquish.set_watch_number(++last_watch_number_);
    while (inode_id != stopped_ids_.end() && get_shard_id(*inode_id) == shard_id &&
           std::cmp_less(relinquish.unwatched_inode_ids_size(), kMaxGrantRecordCount)) {
      relinquish.add_unwatched_inode_ids(*inode_id++);
    }
    requester_.send_request(std::move(request), {.shard_id = shard_id},
                            [](const Result<proto::ShardReply>&) {});
  }
  stopped_ids_.clear();
}

void WatchTable::record_grant(const proto::AcquireReply& grant) {
  for (const InodeId inode_id : grant.watched_inode_ids()) {
    uint64_t& generation = generations_[inode_id];
    generation = std::max(generation, grant.generation());
  }
}

void WatchTable::record_unwatched_object(InodeId inode_id, uint64_t generation) {
  if (const auto entry = generations_.find(inode_id);
      entry != generations_.end() && entry->second < generation) {
    generations_.erase(entry);
  }
}

void WatchTable::record_recall(const KeyRange& range, uint64_t generation) {
  auto entry = generations_.lower_bound(range.begin.inode_id);
  while (entry != generations_.end() && Key{entry->first, kAccessPosition} < range.end) {
    const bool is_needed = entry->second > generation ||
                           is_exclusive(cache_.get_mode({entry->first, kAccessPosition})) ||
                           is_exclusive(cache_.get_mode({entry->first, kStatusPosition}));
    entry = is_needed ? std::next(entry) : generations_.erase(entry);
  }
}

}  // namespace epochfs::client
