#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <functional>
#include <utility>

#include "client/cache/object_cache.h"
#include "client/lease/watch_table.h"
#include "client/link/shard_requester.h"
#include "proto/shard.pb.h"
#include "runtime/timer.h"

namespace epochfs::client {

// Which status of an object can answer a call.
struct StatusOptions {
  // It must include every change that had returned when the operation started.
  bool needs_current_status = true;
  // Another session that is changing the object may keep its lease.
  bool is_lease_optional = false;
};

[[nodiscard]] proto::AcquireRequest make_status_read_request(InodeId inode_id);

// The statuses that the session reads without a lease: those of hot objects, and of objects that
// another session is changing. A snapshot is kept only while its access key is leased. It is
// current only for the operations that started before its request was sent.
class StatusSnapshots {
 public:
  using GrantHandler = std::function<void(const proto::AcquireReply&)>;
  using RequestSender = std::function<SharedOutcome(ShardId, proto::AcquireRequest, GrantHandler)>;

  StatusSnapshots(Runtime& runtime, const ObjectCache& cache, const WatchTable& watches,
                  RequestSender send_request)
      : runtime_(runtime),
        cache_(cache),
        watches_(watches),
        send_request_(std::move(send_request)),
        timer_(runtime) {}

  [[nodiscard]] bool contains(InodeId inode_id) const { return snapshots_.contains(inode_id); }
  // Returns null if no snapshot can answer an operation that started at `start_time`. Repeated use
  // of an outdated one asks for the lease in the background.
  const proto::Status* find_status(InodeId inode_id, TimePoint start_time,
                                   const StatusOptions& options);

  // `generation` is that of the grant, whose request was sent at `request_time`.
  void install_status(const proto::StatusSnapshot& message, uint64_t generation,
                      TimePoint request_time);
  // Erases the snapshots whose access or status key is in `range`.
  void erase_statuses(const KeyRange& range);
  // Counts a lease on one name. Returns true when the session should give them all up, because
  // each takes memory on the shard. Call it after install_status.
  bool count_leased_name(InodeId directory_id);

  // Implements Client::read_committed_status. No update follows when an ancestor is opened again,
  // so a denied read is repeated while the file is watched, and its success runs `on_status` again.
  void read_committed_status(InodeId inode_id, const Client::StatusCallback& on_status);

 private:
  struct Snapshot {
    proto::Status status;
    bool is_hot = false;
    uint64_t generation = 0;
    TimePoint request_time = TimePoint::min();
    TimePoint reply_time;
    SharedOutcome background_request;
    int leased_name_count = 0;
  };

  [[nodiscard]] bool is_status_leased(InodeId inode_id) const;
  SharedOutcome request_status(InodeId inode_id);
  void send_committed_read(InodeId inode_id, const Client::StatusCallback& on_status,
                           bool is_retry);
  void retry_denied_reads();
  void erase_unused_snapshots();

  Runtime& runtime_;
  const ObjectCache& cache_;
  const WatchTable& watches_;
  RequestSender send_request_;
  absl::btree_map<InodeId, Snapshot> snapshots_;
  Timer timer_;
  absl::btree_map<InodeId, Client::StatusCallback> denied_reads_;
  Timer retry_timer_{runtime_};
};

}  // namespace epochfs::client
