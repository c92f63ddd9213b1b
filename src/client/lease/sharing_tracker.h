#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstddef>
#include <cstdint>
#include <utility>
#include <vector>

#include "client/cache/object_cache.h"
#include "client/session_context.h"
#include "proto/shard.pb.h"

namespace epochfs::client {

// Decides which objects are shared, so that their leases must not outlast a cut of the office
// (docs/architecture.md, "Shared objects").
//
// A conflict is a change of one object by this session and by another in turn. The run of an object
// counts the session's changes to it or beneath it since the last conflict there. A conflict makes
// the object, its ancestors and their subtrees shared, each until its run is long enough.
class SharingTracker {
 public:
  SharingTracker(SessionContext& context, const ObjectCache& cache, Task on_conflict)
      : context_(context), cache_(cache), on_conflict_(std::move(on_conflict)) {}

  // Reports that a call is going to change the object.
  void prepare_change(const Inode& inode, TimePoint now);
  // Adds the mutation `sequence`, which has the latest timestamp, to the runs of the object and its
  // ancestors.
  void record_change(const Inode& inode, Sequence sequence);
  // Call it before the recalled records are dropped.
  void record_recall(const proto::Recall& recall);

  [[nodiscard]] bool is_shared(InodeId inode_id, TimePoint now) const;
  // Whether several objects had recent conflicts. The next one then probably concerns another.
  [[nodiscard]] bool has_scattered_conflicts(TimePoint now) const;

 private:
  struct Run {
    uint32_t change_count = 0;
    Sequence last_sequence = 0;
    TimePoint conflict_time = TimePoint::min();
  };
  struct Conflict {
    InodeId inode_id = 0;
    bool is_directory = false;
    uint32_t count = 0;  // Each followed the previous one within the timeout, after an own change.
    TimePoint time;      // Of the latest.
    bool has_changed_since = false;
  };

  // Whether the session has made no change since a recent, isolated conflict. Further signs of
  // other writers then belong to it: a session that takes over finished work causes one conflict.
  [[nodiscard]] bool is_conflict_ongoing(TimePoint now) const;
  void record_conflict(InodeId inode_id, TimePoint now);
  [[nodiscard]] uint32_t get_required_change_count(InodeId inode_id, TimePoint now) const;
  [[nodiscard]] InodeId get_parent_id(InodeId inode_id) const;
  void prune_runs();

  SessionContext& context_;
  const ObjectCache& cache_;
  Task on_conflict_;
  absl::flat_hash_map<InodeId, Run> runs_;
  size_t pruning_size_ = 0;
  std::vector<Conflict> conflicts_;  // Of the last few objects, the latest first.
  bool has_changed_since_conflict_ = true;
  // No change up to this time is a new conflict. It is that of the session's first change after the
  // latest conflict, and initially that of the client's last change in an earlier session.
  int64_t known_change_time_ns_ = context_.clock.get_last_timestamp();
};

}  // namespace epochfs::client
