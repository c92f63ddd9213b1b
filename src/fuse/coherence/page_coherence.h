#pragma once

#include <absl/container/btree_set.h>

#include <cstdint>
#include <functional>
#include <list>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "fuse/coherence/coherence_context.h"

namespace epochfs::fuse {

// How the kernel must treat one open file. It always keeps the cached pages.
struct OpenMode {
  [[nodiscard]] bool is_writable() const { return is_direct || is_mappable; }

  bool is_direct = false;        // Its reads and writes bypass the page cache.
  bool is_mappable = false;      // It allows a shared writable mapping.
  bool has_direct_flag = false;  // It was opened for writing with O_DIRECT.
};

// Of one write-back of many files. Each job blocks a thread.
inline constexpr size_t kMaxParallelPageJobCount = 32;

// Fills, reserves and drops the kernel's pages.
class PageCoherence : CoherenceContext {
 public:
  explicit PageCoherence(const CoherenceContext& context) : CoherenceContext(context) {}

  // pages.cpp
  // Each returns a range with every file to which the change can give access.
  [[nodiscard]] KeyRange get_range_below_inode(InodeId inode_id);
  [[nodiscard]] KeyRange get_range_below_name(InodeId parent_id, std::string_view name);
  [[nodiscard]] bool may_have_pages(InodeId inode_id, const ByteRange& range = kAllPages);
  [[nodiscard]] std::optional<ByteRange> find_locked_page(const Request& request) const;
  [[nodiscard]] std::vector<InodeId> find_reserved_files(const std::vector<KeyRange>& ranges) const;
  void drop_pages(InodeId inode_id, const ByteRange& range, Task on_done);
  void drop_unlocked_pages(Request& write);
  Result<void> exclude_pages(Request& request, InodeId inode_id, const ByteRange& range);
  Result<void> reserve_pages(client::Operation& operation, InodeId inode_id,
                             const ByteRange& range);
  void discard_pages(InodeId inode_id, const ByteRange& range);
  void probe_page_job(InodeId inode_id);
  void end_reservation(InodeId inode_id);
  void lose_reservation(InodeId inode_id);
  void watch_truncation(const RequestPointer& request, uint64_t previous_job_id = 0);
  void report_lost_pages(InodeId inode_id, std::optional<Error> error);
  // Returns the result of InodeTable::find_path at the last report of the file's lost pages.
  [[nodiscard]] std::optional<std::string> find_lost_page_path(InodeId inode_id) const;
  void clear_lost_page_paths() { lost_page_paths_.clear(); }
  // A page job that has reached a page of `request` would wait for as long as that is held.
  void replace_blocked_job(const Request& request);
  // Drops the pages that the answer to `request` makes wrong, and continues the job of its file.
  void finish_page_request(const Request& request, bool was_tracked);
  [[nodiscard]] bool has_page_job(InodeId inode_id) const;
  // False for a job that only waits for write-back requests.
  [[nodiscard]] bool is_page_job_running(InodeId inode_id) const;
  [[nodiscard]] bool has_lost_reservation(InodeId inode_id) const;
  // Whether the page cache may hold data that a read must not return.
  [[nodiscard]] bool blocks_reads(InodeId inode_id) const;
  // Blocks reads until no range is left to drop. The file must have a page job.
  void record_wrong_pages(InodeId inode_id) { page_drops_.at(inode_id).has_wrong_pages = true; }
  [[nodiscard]] bool has_reservation(InodeId inode_id) const {
    return reserved_ids_.contains(inode_id);
  }
  [[nodiscard]] size_t get_reserved_file_count() const { return reserved_ids_.size(); }
  [[nodiscard]] bool is_discarding(InodeId inode_id) const {
    return discarding_ids_.contains(inode_id);
  }

  // write_backs.cpp
  // Runs `task` once the stores to mappings of the files in `range` have been passed to the client:
  // at once if there can be none. The call that waits for `task` holds the lock of `locked_id`.
  void run_after_write_back(const KeyRange& range, Task task, InodeId locked_id = 0);
  // The same for all stores whose write-back the kernel has started.
  void run_after_started_write_backs(Task task);
  void review_write_back_waits();

  // reads.cpp
  // Reads `request.range` of `request.file_id`, for a handle that was opened with `mode`.
  Result<std::string> read_data(Request& request, client::Operation& operation,
                                const OpenMode& mode);
  // Runs `on_done` once the page fills that the kernel has queued for the handle are answered.
  void end_read_ahead(InodeId inode_id, uint64_t file_handle, Task on_done);

  // space_releases.cpp
  void release_page_space(InodeId inode_id, const std::vector<ByteRange>& ranges,
                          const std::function<void(const client::KeptPages&)>& on_done);
  void review_space_releases();

 private:
  // The pages of one file that are being dropped.
  struct PageDrop {
    std::vector<ByteRange> stale_ranges;  // To be dropped by the next job.
    std::vector<ByteRange> job_ranges;    // Being dropped by the current job.
    uint64_t job_id = 0;                  // 0 if no job is awaited.
    bool is_job_complete = false;         // It still waits for write-back requests.
    bool is_job_restricted = false;       // Its replacement omits `stale_ranges`.
    std::vector<Task> stale_callbacks;    // Run after the next job.
    std::vector<Task> job_callbacks;      // Run after the current job.
    bool has_lost_reservation = false;    // Since the last time that no range was left to drop.
    bool has_wrong_pages = false;         // Reads must wait until no range is left to drop.
  };

  // One call of release_page_space.
  struct SpaceRelease {
    enum class Phase : uint8_t { kQueued, kPages, kWriteBacks };

    InodeId file_id = 0;
    std::vector<ByteRange> ranges;
    std::function<void(const client::KeptPages&)> on_done;
    client::KeptPages kept;
    Phase phase = Phase::kQueued;
    std::shared_ptr<bool> is_phase_complete;
    std::shared_ptr<bool> has_probed_lock = std::make_shared<bool>(false);
  };

  // One call of follow_write_backs.
  struct WriteBackWait {
    InodeId file_id = 0;
    std::function<void(bool has_probed_lock)> on_done;  // Null once it has been scheduled.
    TimePoint probe_time;                               // Of the next probe_lock_holder.
    std::optional<uint64_t> last_sequence;  // Of the requests, once its write-backs have arrived.
    bool has_probed_lock = false;
    bool has_passed_lock = false;
  };
  using FileStep = std::function<void(InodeId file_id, const Task& on_done)>;

  // pages.cpp
  void start_page_job(InodeId inode_id);
  void finish_page_job(InodeId inode_id);
  void fail_write_backs(InodeId inode_id, const ByteRange& range,
                        const std::optional<Error>& error);

  // write_backs.cpp
  [[nodiscard]] std::vector<InodeId> list_written_files(const KeyRange& range);
  void run_for_files(std::vector<InodeId> file_ids, Task task, const FileStep& step);
  void run_for_next_file(const std::shared_ptr<std::vector<InodeId>>& file_ids,
                         const FileStep& step, const Task& on_file_done);
  void start_write_back(InodeId file_id, const Task& on_started);
  // Runs `on_done` once each write-back of the file that the kernel has started is answered.
  // `is_locked` tells whether a call that waits for it holds the lock of the inode.
  void follow_write_backs(InodeId file_id, bool is_locked,
                          std::function<void(bool has_probed_lock)> on_done);
  [[nodiscard]] bool has_passed_lock(InodeId file_id);
  void follow_queued_write_backs(const std::shared_ptr<WriteBackWait>& wait);
  [[nodiscard]] bool finish_write_back_wait(WriteBackWait& wait);

  // reads.cpp
  Result<void> admit_fill(Request& fill, const KernelInode& inode);
  void cancel_fills(InodeId inode_id, uint64_t file_handle, uint64_t last_sequence,
                    const Task& on_done);
  Result<void> prepare_fill(Request& request, client::Operation& operation, const OpenMode& mode);
  Result<bool> is_plain_read(Request& request, const OpenMode& mode);

  // space_releases.cpp
  [[nodiscard]] bool advance_space_release(SpaceRelease& release);
  [[nodiscard]] Task start_phase(SpaceRelease& release, SpaceRelease::Phase phase);
  [[nodiscard]] bool skip_locked_pages(SpaceRelease& release);

  absl::btree_set<InodeId> reserved_ids_;  // The files with reserved pages.
  std::list<SpaceRelease> space_releases_;
  std::vector<std::shared_ptr<WriteBackWait>> write_back_waits_;  // Those that are polled.
  // The space that stores could need in the pages that were filled without it and are not dropped.
  uint64_t unreserved_fill_bytes_ = 0;
  absl::btree_multiset<InodeId> discarding_ids_;  // One for each running discard_pages.
  std::map<InodeId, PageDrop> page_drops_;
  std::map<InodeId, std::string> lost_page_paths_;
};

}  // namespace epochfs::fuse
