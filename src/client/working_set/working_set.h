#pragma once

#include <absl/container/flat_hash_set.h>

#include <cstdint>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/lifetime.h"
#include "client/cache/grant_decoder.h"
#include "client/cache/lease_needs.h"
#include "client/session_context.h"
#include "client/working_set/working_set_parts.h"

namespace epochfs::client {

// Carries the records that a mount uses from one session to the next. After the first miss it
// requests shared leases on all stored objects, and the shards send only the records that have
// changed. Its requests recall nothing, and no operation waits for them.
class WorkingSet {
 public:
  // `disk_cache` may be null.
  WorkingSet(SessionContext& context, const ObjectCache& cache, disk_cache::DiskCache* disk_cache,
             BackgroundSender sender)
      : context_(context), cache_(cache), disk_cache_(disk_cache), sender_(std::move(sender)) {}

  // A change in a directory that the previous session changed also requests the same mode on those
  // that it changed beneath it.
  void record_miss(const LeaseMiss& miss);
  // While this holds, a prefetch would download records that are about to be restored.
  [[nodiscard]] bool is_restoring() const;
  // Call it at the end of the session. It keeps a stored set that the session has not restored.
  void store_records() const;

 private:
  [[nodiscard]] bool has_unread_parts() const;
  [[nodiscard]] bool is_finished() const;
  void continue_restore();
  void read_part();
  // Removes `top_id` and its descendants from `changed_directory_ids_`, and returns them ascending.
  std::vector<InodeId> take_changed_directories(InodeId top_id);
  void request_changed_directories(const LeaseMiss& miss);
  void revalidate_part(proto::WorkingSetPart part, LeaseMode mode);

  SessionContext& context_;
  const ObjectCache& cache_;
  disk_cache::DiskCache* disk_cache_;
  BackgroundSender sender_;

  std::optional<TimePoint> progress_time_;       // Absent before the first miss.
  std::optional<uint64_t> next_part_index_ = 0;  // Absent after the last part.
  bool is_reading_ = false;
  size_t request_count_ = 0;  // In flight.
  RestoredIds restored_ids_;
  absl::flat_hash_set<InodeId> changed_directory_ids_;  // Not requested for changes yet.
  std::vector<LeaseMiss> write_misses_;                 // They wait for the end of the restore.
  // The latest that were requested without edge backing, as for a first change. Ascending.
  std::vector<InodeId> unbacked_directory_ids_;
  Lifetime lifetime_;
};

}  // namespace epochfs::client
