#pragma once

#include <vector>

#include "model/identifiers.h"
#include "runtime/timer.h"

namespace epochfs::fuse {

class FuseAdapter;

// Ends the reservations of idle files that no process maps. Their exclusive leases would block
// other offices during a cut of this one.
//
// An invalidation would also drop a page that a direct read has pinned. So this evicts the pages
// through a descriptor, which spares each one that is in use, and then counts the remaining ones.
class IdleReservationSweeper {
 public:
  explicit IdleReservationSweeper(FuseAdapter& adapter);

 private:
  void sweep_next_file();

  FuseAdapter& adapter_;
  TimePoint idle_time_;  // Of the current pass. Its files have reserved no page since.
  std::vector<InodeId> remaining_ids_;
  uint64_t pass_count_ = 0;
  Timer pass_timer_;
};

}  // namespace epochfs::fuse
