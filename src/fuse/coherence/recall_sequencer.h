#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <cstdint>
#include <functional>
#include <list>
#include <map>
#include <memory>
#include <vector>

#include "fuse/coherence/coherence_context.h"
#include "runtime/timer.h"

namespace epochfs::fuse {

// The first step of a recall, during which the client still uses its leases.
struct Drain {
  enum class Phase : uint8_t { kResizes, kThreads, kPages, kLocks, kWriteBacks };

  std::vector<KeyRange> ranges;
  Task on_done;
  TimePoint start_time;
  uint64_t start_sequence = 0;
  Phase phase = Phase::kResizes;
  // The files whose lock it waits for, each with the result of Kernel::pass_inode_lock.
  std::shared_ptr<absl::btree_map<InodeId, std::function<bool()>>> lock_waits;
  TimePoint probe_time;  // Of the next probe_stall.
  bool is_probe_due = false;
  uint32_t restart_count = 0;
  // The further restarts for announced writes; see admit_page_requests.
  uint32_t write_restart_count = 0;
  InodeId starved_file_id = 0;  // See wait_for_starved_read.
  TimePoint read_time;          // When that file was last in use.

  [[nodiscard]] bool contains_inode(InodeId inode_id) const;
  [[nodiscard]] bool postpones_announcements() const;
};

// Runs the drain and the invalidation of each recall, and those at the end of the lease.
class RecallSequencer : CoherenceContext {
 public:
  explicit RecallSequencer(const CoherenceContext& context) : CoherenceContext(context) {}

  // recalls.cpp
  bool write_back_ranges(const std::vector<KeyRange>& ranges, Task on_done);
  void invalidate_ranges(std::vector<KeyRange> ranges, Task on_done);
  // Invalidates everything that the kernel caches, while the session may continue.
  void drop_all_caches();
  // Without `may_have_changed`, only the kernel's copy is in doubt, so no former state is recorded.
  void start_invalidation(const std::vector<KeyRange>& ranges, Task on_done,
                          bool may_have_changed = true);
  void review_invalidations();
  void schedule_drain_review();
  void review_drains();
  [[nodiscard]] bool is_draining(InodeId inode_id, Drain::Phase min_phase) const;
  tl::unexpected<Error> wait_for_drain(Request& request);
  [[nodiscard]] const std::list<Drain>& get_drains() const { return drains_; }
  // Reports the reply to a fill; see wait_for_starved_read.
  void record_read(InodeId inode_id);
  // Returns the sequence at which the oldest incomplete invalidation has started.
  [[nodiscard]] uint64_t get_first_invalidation_id() const {
    return invalidations_.empty() ? UINT64_MAX : invalidations_.begin()->first;
  }
  [[nodiscard]] bool is_invalidating(const KernelInode& inode) const {
    return invalidations_.contains(inode.invalidation_id);
  }

  // lease_expiry.cpp
  [[nodiscard]] Duration begin_lease_timeout();
  [[nodiscard]] bool is_lease_ending() const;
  [[nodiscard]] TimePoint get_update_deadline() const;

 private:
  // The invalidation for one recall.
  struct Invalidation {
    Task on_done;
    absl::btree_set<uint64_t> earlier_ids;   // They may still have work that this one relies on.
    uint32_t pending_count = 0;              // Steps that no request can block for long.
    absl::btree_set<InodeId> directory_ids;  // With an incomplete expiry of names.
    TimePoint progress_time;
  };

  // recalls.cpp
  void wait_for_aborted_caches(Task on_done);
  void join_invalidation(uint64_t invalidation_id, InodeId inode_id);
  void start_name_expiry(uint64_t invalidation_id, NamesByDirectory names,
                         const std::vector<InodeId>& missing_ids);
  void complete_step(uint64_t invalidation_id);
  [[nodiscard]] bool advance_drain(Drain& drain);
  [[nodiscard]] InodeId find_starved_file(const Drain& drain);
  [[nodiscard]] bool wait_for_starved_read(Drain& drain, bool is_size_stable);
  [[nodiscard]] bool drop_reserved_pages(const Drain& drain);
  [[nodiscard]] bool restart_for_blocking_fill(Drain& drain, InodeId file_id);
  [[nodiscard]] bool pass_inode_locks(Drain& drain);
  [[nodiscard]] bool admit_page_requests(Drain& drain, InodeId inode_id);
  [[nodiscard]] bool pass_resizes(Drain& drain);

  // lease_expiry.cpp
  void check_lease();
  void drain_next_file(const std::shared_ptr<std::vector<InodeId>>& file_ids);

  std::map<uint64_t, Invalidation> invalidations_;  // The incomplete ones.
  std::list<Drain> drains_;
  std::vector<RequestPointer> drain_waiters_;
  bool is_drain_review_scheduled_ = false;
  TimePoint cache_expiry_time_;   // The timeouts of all replies end before this.
  Duration write_back_margin_{};  // No page is reserved during this last part of the lease.
  Timer lease_timer_{runtime_};
};

}  // namespace epochfs::fuse
