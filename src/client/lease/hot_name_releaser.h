#pragma once

#include <absl/container/btree_map.h>

#include <deque>
#include <utility>

#include "client/lease/lease_relinquisher.h"
#include "runtime/timer.h"

namespace epochfs::client {

// Gives up the status and the names of a hot directory without subdirectories soon after their last
// use, so that the next writer gets them without a recall.
class HotNameReleaser {
 public:
  HotNameReleaser(SessionContext& context, const PendingMutations& pending_mutations,
                  LeaseRelinquisher& relinquisher)
      : context_(context), pending_mutations_(pending_mutations), relinquisher_(relinquisher) {}

  // Reports a lookup or an entry change. The next writer probably replaces a file that has replaced
  // another, so the lease on `replacement_id` ends too, unless that is 0.
  void record_use(const Inode& directory, InodeId replacement_id = 0);
  void record_recall(const proto::Recall& recall);
  // Whether another session has just recalled this name, and no other, for a change.
  [[nodiscard]] bool is_contended(Key key) const;

 private:
  struct Use {
    TimePoint time;
    InodeId replacement_id = 0;
  };

  void release_idle_directories();

  SessionContext& context_;
  const PendingMutations& pending_mutations_;
  LeaseRelinquisher& relinquisher_;
  absl::btree_map<InodeId, Use> uses_;                    // By directory.
  std::deque<std::pair<TimePoint, Key>> recalled_names_;  // The latest ones.
  Timer timer_{context_.runtime};
};

}  // namespace epochfs::client
