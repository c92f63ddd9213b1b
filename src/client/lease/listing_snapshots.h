#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <utility>
#include <vector>

#include "client/lease/status_snapshots.h"
#include "client/prefetch/history.h"
#include "client/session_context.h"

namespace epochfs::client {

// The entries of a directory with a position in [begin_position, end_position).
struct ListingSnapshot {
  EntryTable entries;
  uint64_t begin_position = UINT64_MAX;
  uint64_t end_position = UINT64_MAX;
  uint64_t generation = 0;                    // Of the grant with its last part.
  TimePoint request_time = TimePoint::min();  // Of its last part.
};

// Lists the directories that other sessions are changing, without a lease. Their writers keep the
// absent names, and so continue to create files. Once a program uses a listed name, the leases on
// the listed names and files are requested in bulk.
//
// A snapshot includes every change that had returned when the operation that uses it started. So
// each part of a listing needs its own: a position does not say who is reading.
class ListingSnapshots {
 public:
  ListingSnapshots(SessionContext& context, const ObjectCache& cache,
                   StatusSnapshots::RequestSender send_request)
      : context_(context),
        cache_(cache),
        send_request_(std::move(send_request)),
        leased_listing_times_(context.options),
        timer_(context.runtime) {}

  // Reports that another session has kept the status of the directory, because it is changing it.
  void record_writer(InodeId directory_id);
  // Reports that a listing has started under a lease.
  void record_leased_listing(InodeId directory_id);

  // Returns null unless a snapshot has an entry from `position` on, or the end of the directory.
  // `start_time` is that of the operation.
  const ListingSnapshot* find_snapshot(InodeId directory_id, uint64_t position,
                                       TimePoint start_time);
  // Returns the request to wait for, or null if the listing should acquire the lease.
  SharedOutcome request_snapshot(InodeId directory_id, uint64_t position);

  // If `missing_key` belongs to a name or file in the directory's snapshot, it requests the shared
  // leases on the others and returns true. After a leased listing, it first requests a snapshot.
  bool prefetch_listed_files(InodeId directory_id, Key missing_key);

 private:
  struct Directory {
    ListingSnapshot snapshot;
    TimePoint writer_time;  // Of the latest record_writer.
    TimePoint use_time;
    SharedOutcome snapshot_request;
    std::vector<SharedOutcome> prefetch_requests;
    uint64_t prefetch_position = 0;  // Where the next prefetch starts.
  };

  void install_snapshot(InodeId directory_id, uint64_t position, TimePoint request_time,
                        const proto::AcquireReply& reply);
  // The file `skipped_id` is left to the request of the operation.
  void send_prefetch(InodeId directory_id, Directory& directory, InodeId skipped_id);
  [[nodiscard]] uint64_t get_limit_bytes() const;
  void erase_idle_directories();

  SessionContext& context_;
  const ObjectCache& cache_;
  StatusSnapshots::RequestSender send_request_;
  absl::btree_map<InodeId, Directory> directories_;
  ListingTimes leased_listing_times_;
  Timer timer_;
};

}  // namespace epochfs::client
