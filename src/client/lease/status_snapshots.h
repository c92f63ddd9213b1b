#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <functional>
#include <utility>

#include "client/link/shard_requester.h"
#include "proto/shard.pb.h"
#include "runtime/timer.h"

namespace epochfs::client {

// The latest status that the shard has sent for each hot directory (model/hot_object.h) in use.
// No lease covers it. It is current only for the calls that started before its request was sent.
class StatusSnapshots {
 public:
  // `request_status` asks for the lease on a directory's attributes.
  StatusSnapshots(Runtime& runtime, std::function<SharedOutcome(InodeId)> request_status)
      : runtime_(runtime), request_status_(std::move(request_status)), timer_(runtime) {}

  [[nodiscard]] bool contains(InodeId inode_id) const { return directories_.contains(inode_id); }
  // Returns a status that includes every change which had returned at `start_time`, or null.
  [[nodiscard]] const proto::Status* find_current_status(InodeId inode_id,
                                                         TimePoint start_time) const;
  // Returns a status of any age, or null. Repeated calls ask for the lease in the background, which
  // is granted once the directory has cooled.
  const proto::Status* find_any_status(InodeId inode_id);

  // `generation` is that of the grant, whose request was sent at `request_time`.
  void install_status(const proto::StatusSnapshot& snapshot, uint64_t generation,
                      TimePoint request_time);
  // Counts a lease on one name. Returns true when the session should give them all up, because
  // each takes memory on the shard. Call it after install_status.
  bool count_leased_name(InodeId directory_id);

 private:
  struct Directory {
    proto::Status status;
    uint64_t generation = 0;
    TimePoint request_time = TimePoint::min();
    TimePoint reply_time;
    SharedOutcome background_request;
    int leased_name_count = 0;
  };

  void erase_unused_directories();

  Runtime& runtime_;
  std::function<SharedOutcome(InodeId)> request_status_;
  absl::btree_map<InodeId, Directory> directories_;
  Timer timer_;
};

}  // namespace epochfs::client
