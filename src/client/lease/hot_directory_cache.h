#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <deque>
#include <functional>
#include <optional>
#include <utility>

#include "client/link/shard_requester.h"
#include "model/hot_directory.h"
#include "model/key.h"
#include "proto/shard.pb.h"
#include "runtime/timer.h"

namespace epochfs::client {

// The status of each hot directory (model/hot_directory.h) that the session uses. No lease covers
// it: it is a recent snapshot from the shard, with the session's own later changes added.
class HotDirectoryCache {
 public:
  struct Snapshot {
    proto::Status status;
    TimePoint expiry_time;  // A call that starts later needs a newer snapshot.
  };

  // `request_snapshot` is called for directories in use, early enough that no call has to wait.
  HotDirectoryCache(Runtime& runtime, std::function<SharedOutcome(InodeId)> request_snapshot)
      : runtime_(runtime), request_snapshot_(std::move(request_snapshot)), timer_(runtime) {}

  [[nodiscard]] bool contains(InodeId inode_id) const { return directories_.contains(inode_id); }
  // Returns null unless there is a snapshot for a call that started at `start_time`, or else now.
  const Snapshot* find_snapshot(InodeId inode_id, std::optional<TimePoint> start_time);

  // `generation` is that of the grant, whose request was sent at `request_time`.
  void install_snapshot(const proto::StatusSnapshot& snapshot, uint64_t generation,
                        TimePoint request_time);
  void record_change(InodeId directory_id, Sequence sequence, const DirectoryDelta& delta);
  // Drops the snapshots of the directories with a key in `range`.
  void drop_snapshots(const KeyRange& range);
  // Counts a lease on one name. Returns true when the session should give them all up, because
  // each takes memory on the shard.
  bool count_leased_name(InodeId directory_id);

 private:
  struct Directory {
    std::optional<Snapshot> snapshot;
    uint64_t generation = 0;
    std::deque<std::pair<Sequence, DirectoryDelta>> own_changes;  // Those after the last snapshot.
    TimePoint last_event_time;
    std::optional<TimePoint> last_read_time;
    SharedOutcome refresh_request;
    int leased_name_count = 0;
  };

  Directory& record_event(InodeId directory_id);
  void refresh_snapshots();

  Runtime& runtime_;
  std::function<SharedOutcome(InodeId)> request_snapshot_;
  absl::btree_map<InodeId, Directory> directories_;
  Timer timer_;
};

}  // namespace epochfs::client
