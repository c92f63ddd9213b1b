#include "fuse/handlers/save_replier.h"

#include <chrono>
#include <utility>

namespace epochfs::fuse {
namespace {

// Polling continues while saves complete at most this far apart. A build's are further apart, and
// so are those of a slow disk or a busy machine, where polling would gain little.
constexpr Duration kMaxSaveInterval = std::chrono::microseconds(1500);

}  // namespace

void SaveReplier::reply_to_save(fuse_req_t handle) {
  const TimePoint now = runtime_.get_time();
  if (now - std::exchange(last_save_time_, now) <= kMaxSaveInterval && may_poll_) {
    runtime_.start_polling(kMaxSaveInterval);
  }
  // One acknowledgement completes many saves, and each reply wakes a thread.
  runtime_.run_after_unlock([handle] { fuse_reply_err(handle, 0); });
}

}  // namespace epochfs::fuse
