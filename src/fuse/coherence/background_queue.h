#pragma once

#include <cstdint>
#include <list>
#include <map>
#include <optional>
#include <vector>

#include "fuse/coherence/coherence_context.h"
#include "runtime/timer.h"

namespace epochfs::fuse {

// Follows the kernel's queue of background requests: write-backs, read-aheads and RELEASE.
//
// At most `max_background_count` of them are sent and unanswered. The others wait in the kernel, in
// order, and every other request or notification overtakes them.
class BackgroundQueue : CoherenceContext {
 public:
  explicit BackgroundQueue(const CoherenceContext& context) : CoherenceContext(context) {}

  // Each follows the method of RequestTracker with that name.
  void start_request(const Request& request);
  void hold_request(Request& request);
  void finish_request(const Request& request);

  // Runs `task` once every request for the regular file that the kernel has queued has arrived.
  void run_after_queued_requests(InodeId file_id, Task task);
  // Like Kernel::invalidate_pages, followed by run_after_queued_requests.
  void invalidate_dirty_pages(InodeId file_id, std::vector<ByteRange> ranges,
                              std::vector<pid_t> thread_ids, Task on_done);
  // Cancels the held fills of the handle that prove to be read-aheads, even those of one page.
  // `closer_id` is a thread that waits for a FLUSH.
  void cancel_idle_fills(uint64_t file_handle, pid_t closer_id, Task on_done);

 private:
  struct QueueWait {
    InodeId file_id = 0;
    uint64_t final_write_back_count = 0;  // Once this many have arrived, one was queued later.
    Task task;
  };

  struct HeldFill {
    RequestPointer request;
    std::optional<Duration> cpu_time;  // Of its thread, at the first inspection.
  };

  struct FillingThread {
    bool is_idle = false;          // It has exited, or sleeps outside a READ of one page.
    bool is_reading_page = false;  // It sleeps in such a READ.
    std::optional<Duration> cpu_time;
  };

  [[nodiscard]] uint64_t count_background_requests() const;
  [[nodiscard]] bool may_have_queued_requests(uint64_t background_count) const;
  void review_waits();
  [[nodiscard]] uint64_t get_fill_limit() const { return options_.max_background_count / 4; }
  void schedule_fill_review();
  void review_fills();
  void inspect_fills(std::map<pid_t, std::vector<uint64_t>> sequences_by_thread, Task on_done);
  [[nodiscard]] static FillingThread inspect_thread(pid_t thread_id);
  void classify_fills(const std::vector<uint64_t>& sequences, const FillingThread& thread);
  // `sequences` ascend, and are those of a thread that waits for a synchronous fill.
  void cancel_earlier_fills(const std::vector<uint64_t>& sequences);
  void cancel_read_ahead(uint64_t sequence);

  uint64_t write_back_count_ = 0;
  uint64_t held_foreground_count_ = 0;
  std::map<uint64_t, HeldFill> held_fills_;  // Those that may be read-aheads, by arrival sequence.
  bool is_reviewing_fills_ = false;
  std::list<QueueWait> waits_;
  Timer wait_timer_{runtime_};
};

}  // namespace epochfs::fuse
