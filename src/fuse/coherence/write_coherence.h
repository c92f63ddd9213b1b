#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "fuse/coherence/coherence_context.h"
#include "fuse/coherence/page_coherence.h"
#include "fuse/coherence/resize_tracker.h"

namespace epochfs::fuse {

tl::unexpected<Error> make_unreserved_error(InodeId inode_id);
void forget_former_sizes(KernelInode& inode);

// Orders opens, writes, truncations and allocations with the page cache and with recalls.
class WriteCoherence : CoherenceContext {
 public:
  explicit WriteCoherence(const CoherenceContext& context) : CoherenceContext(context) {}

  // opens.cpp
  // `flags` are those of open(2).
  // For a writable handle, it must succeed before a truncation and open_file, in the same attempt.
  Result<void> prepare_open(Request& request, client::Operation& operation, InodeId inode_id,
                            int flags);
  OpenMode open_file(pid_t thread_id, InodeId inode_id, int flags);
  void close_file(InodeId inode_id, const OpenMode& mode);

  // writes.cpp
  // Applies `data` like a store to `request.range` of a mapping of `request.file_id`.
  Result<void> store_data(Request& request, client::Operation& operation, std::string_view data);
  // Writes `request.range` of `request.file_id`.
  Result<void> write_data(Request& request, client::Operation& operation, std::string_view data,
                          client::WriteOptions options);
  // Must succeed between a successful write_data and the reply.
  Result<void> prepare_write_reply(Request& request);
  // Fails a WRITE that may be an append at an outdated size. Its repetition finds the current size.
  tl::unexpected<Error> refuse_ambiguous_write(Request& request, client::Operation& operation,
                                               std::string_view data);
  void record_fill(const Request& fill, KernelInode& inode);
  // Returns the result of Kernel::pass_inode_lock, or null if `on_expired` will not run.
  std::function<bool()> expire_outdated_sizes(
      InodeId inode_id, uint64_t size_bytes, const Task& on_expired = [] {});
  void record_write_result(const Request& request, std::errc code);
  // Counts the failed write-backs of the file since it has had a mappable handle.
  [[nodiscard]] uint64_t get_lost_write_back_count(InodeId inode_id) const;
  void forget_fills(InodeId inode_id) { recent_fills_.erase(inode_id); }
  [[nodiscard]] bool has_erased_page(InodeId inode_id) const {
    return erased_pages_.contains(inode_id);
  }
  void forget_misplaced_data(InodeId inode_id) { misplaced_data_.erase(inode_id); }

  // announced_writes.cpp
  // Must succeed before the reply to a GETXATTR for the size of the file capabilities. If it
  // returns false, the reply must claim that they exist, and take_refusal recognizes their
  // REMOVEXATTR.
  Result<bool> announce_write(Request& request, client::Operation& operation, InodeId inode_id);
  // Withdraws an announcement. Its repetition refuses an append whose offset may be outdated.
  void require_current_offset(Request& request, InodeId inode_id);
  // Returns the error for that REMOVEXATTR, or zero if the thread has no refused call.
  [[nodiscard]] std::errc take_refusal(InodeId inode_id, pid_t thread_id);
  // Must succeed before a fill is answered. Records whether its thread reads with a GETATTR.
  Result<void> classify_fill(Request& fill);
  // Reports a WRITE with O_APPEND through a mappable handle.
  void record_appending_handle(const Request& write, uint64_t file_handle);
  void forget_handle(InodeId inode_id, uint64_t file_handle);
  void record_reader(const Request& request, InodeId inode_id);
  void record_announcement(const Request& request, InodeId inode_id, uint64_t size_bytes,
                           bool is_misplaced = false);
  void record_raised_size(InodeId inode_id);
  Result<void> follow_announced_write(Request& request, const client::InodeView& view);
  // Reports the end of a refresh for which `waiters` have waited.
  void record_refresh_waiters(InodeId inode_id, const std::vector<RequestPointer>& waiters);

  // deferred_write_backs.cpp
  void resume_deferred_write_back(const RequestPointer& write_back, std::errc code);
  // Must succeed before a save of the file, or a read that bypasses its pages.
  Result<void> follow_deferred_write_backs(Request& request, InodeId inode_id);
  // Whether a deferred write-back no longer waits for its append. Each request of the file follows
  // it.
  [[nodiscard]] bool has_due_write_back(InodeId inode_id) const;
  void add_deferred_data(const Request& fill, std::string& data) const;

  // stalled_appends.cpp
  // Must succeed before the reply to a GETATTR with a file handle.
  Result<void> follow_unknown_data(Request& request, InodeId inode_id);

  // write_space.cpp
  bool release_stalled_write(InodeId inode_id);

  // killed_writes.cpp
  Result<void> follow_killed_write(Request& fill);
  // Whether the execve or exit in which `closing_thread_id` closes the file may have killed a
  // write.
  [[nodiscard]] bool has_abandoned_write(InodeId inode_id, pid_t closing_thread_id) const;

  // truncations.cpp
  // Precedes announce_write. If it returns true, the reply must claim that the capabilities exist.
  Result<bool> announce_truncation(Request& request, InodeId inode_id);
  void start_truncation(Request& request);
  Result<void> follow_truncation(Request& fill);
  // Precedes prepare_setattr, if a SETATTR with a file handle requests `size_bytes`.
  Result<void> refuse_write_rollback(Request& request, client::Operation& operation,
                                     uint64_t size_bytes);
  // Must succeed before set_attributes in the same attempt, and again before a later reply.
  Result<void> prepare_setattr(Request& request, client::Operation& operation, InodeId inode_id,
                               std::optional<uint64_t> size_bytes);
  void record_failed_truncation(const Request& request);
  Result<void> prepare_last_fill(client::Operation& operation, InodeId inode_id,
                                 uint64_t size_bytes);

  // allocations.cpp
  Result<void> allocate_range(Request& request, client::Operation& operation, uint64_t offset,
                              uint64_t size_bytes, const client::AllocationOptions& options);
  Result<void> fill_during_punch(Request& fill, std::string& data);
  void find_punched_parts(Request& write_back);

 private:
  // What decides whether a cached append to a mappable file can proceed.
  struct AppendState {
    uint32_t cached_handle_count = 0;  // The mappable handles that write through the page cache.
    uint32_t direct_flag_count = 0;    // Those of them that were opened with O_DIRECT.
    std::optional<pid_t> reader_thread_id;  // Of all fills so far, or 0 for several.
    // The same for the fills that no GETATTR precedes: those of splices by open handle, and those
    // of page faults and unknown calls under the key 0.
    absl::flat_hash_map<uint64_t, pid_t> ungated_thread_ids;
    absl::btree_set<pid_t> gated_thread_ids;  // They have filled a page for a read.
    absl::flat_hash_map<uint64_t, pid_t> appending_thread_ids;  // The last one of each handle.
    bool has_raised_size = false;  // It stays set after `raise_sequence` is cleared.
    uint64_t raise_sequence = 0;   // Of the last raise_size, until the inode's lock has been free.
    std::vector<pid_t> informed_thread_ids;     // They were in another call after that raise_size.
    absl::btree_set<pid_t> reading_thread_ids;  // They may be in a cached read; see record_reader.
    bool has_size_waiter = false;     // A misplaced append has delayed the refresh of the size.
    pid_t announcing_thread_id = 0;   // Of the last announcement.
    pid_t announcing_process_id = 0;  // Of that thread, or 0 if it is unknown.
    pid_t refused_thread_id = 0;      // Its next append precedes a drain.
    std::errc refusal_code{};         // For the REMOVEXATTR that this thread has yet to send.
    uint64_t refusal_sequence = 0;    // Of the refused GETXATTR.
  };

  // The page fills of a mappable file since its last cached WRITE.
  struct RecentFills {
    ByteRange range;             // Contains all of them.
    pid_t thread_id = 0;         // 0 for several.
    bool precede_write = false;  // That thread has announced a write since.
  };

  // A truncation that has dropped the pages of its file, and has yet to send its SETATTR.
  struct FillExclusion {
    pid_t thread_id = 0;
    uint64_t sequence = 0;  // Of its second GETXATTR.
  };

  // What an append at an outdated size has copied into pages.
  struct MisplacedData {
    std::string data;
    bool may_erase_stores = false;  // The append has slept through a recall.
  };

  // opens.cpp
  [[nodiscard]] OpenMode choose_open_mode(int flags) const;

  // writes.cpp
  void record_failed_write(InodeId inode_id);
  Result<void> check_append_continuity(Request& request, client::Operation& operation,
                                       bool is_append);
  Result<void> prepare_direct_write(Request& request, const KernelInode& inode, bool is_append);
  Result<void> prepare_cached_write(Request& request, client::Operation& operation,
                                    std::string_view data);
  void record_misplaced_data(Request& write, client::Operation& operation, std::string_view data);
  void forget_refilled_data(const Request& fill);
  Result<std::string> remove_misplaced_data(const Request& write_back, client::Operation& operation,
                                            std::string_view data);
  Result<void> drop_refilled_pages(Request& write, const ByteRange& last_page,
                                   std::string_view data);
  [[nodiscard]] bool may_have_refilled_page(const Request& write);
  void finish_cached_write(const Request& request, KernelInode& inode, uint64_t offset);
  Result<void> write_back_pages(Request& request, client::Operation& operation,
                                std::string_view data);

  // announced_writes.cpp
  Result<bool> admit_announcement(Request& request, client::Operation& operation, InodeId inode_id);
  [[nodiscard]] bool is_ready_for_write(client::Operation& operation, InodeId inode_id);
  Result<void> classify_announcement(Request& request, InodeId inode_id);
  void record_announcing_call(Request& request, InodeId inode_id, const SystemCall& call);
  Result<bool> prepare_announced_write(Request& request, client::Operation& operation,
                                       InodeId inode_id);
  void refuse_announced_write(const Request& request, InodeId inode_id, std::errc code);
  Result<void> exclude_readers(Request& request, InodeId inode_id);

  // deferred_write_backs.cpp
  [[nodiscard]] const Resize* find_overtaken_append(const Request& write_back) const;
  void defer_write_back(const Request& write_back, std::string_view data);
  Result<void> follow_overtaken_append(Request& write_back);

  // stalled_appends.cpp
  Result<std::optional<SystemCall>> find_stalled_append(Request& request, InodeId inode_id);
  void record_erased_stores(InodeId inode_id);
  void report_erased_stores(InodeId inode_id);

  // write_space.cpp
  Result<void> find_write_range(Request& request, InodeId inode_id);
  Result<bool> reserve_announced_write(Request& request, client::Operation& operation,
                                       InodeId inode_id);
  Result<void> reserve_next_part(Request& write, client::Operation& operation);
  Result<void> admit_unreserved_write(Request& request, InodeId inode_id);
  void record_unreserved_write(InodeId inode_id, uint64_t sequence);
  void record_write_back(const Request& write_back, std::string_view data);
  bool retry_refused_write(Request& write, const ByteRange& range);
  uint64_t find_exposed_end_offset(const Request& write, const ByteRange& range);

  // truncations.cpp
  Result<void> exclude_truncated_pages(Request& request, InodeId inode_id);
  Result<void> follow_restarted_drain(Request& request, InodeId inode_id);
  Result<void> prepare_truncation(Request& request, client::Operation& operation,
                                  KernelInode& inode, uint64_t size_bytes);
  Result<void> raise_outdated_size(Request& request, client::Operation& operation, InodeId inode_id,
                                   uint64_t max_size_bytes);

  // allocations.cpp
  Result<void> download_erased_part(Request& fill, const Resize& resize);
  Result<std::shared_ptr<Punch>> prepare_punch(Request& request, client::Operation& operation,
                                               const ByteRange& range);
  void record_filled_range(const Request& fill);
  [[nodiscard]] const Resize* find_punch(const Request& request) const;
  Result<bool> is_punch_blocked(Request& request, const Resize& resize);
  Result<void> follow_other_fills(Request& request, const Resize& resize);
  Result<std::string> apply_punched_parts(Request& write_back, std::string_view data);

  // The file and arrival sequence of the last unreserved write, until its pages are dropped.
  std::pair<InodeId, uint64_t> unreserved_write_;
  std::vector<ByteRange> written_back_ranges_;  // Of that file, during that write.
  absl::flat_hash_map<InodeId, AppendState> append_states_;
  absl::flat_hash_map<InodeId, uint64_t> lost_write_back_counts_;
  // The calls whose GETXATTR will be repeated, by file and thread; see announce_truncation.
  absl::btree_map<std::pair<InodeId, pid_t>, std::string> announced_truncations_;
  absl::flat_hash_map<InodeId, FillExclusion> fill_exclusions_;
  std::multimap<InodeId, ByteRange> unzeroed_ranges_;  // See fill_during_punch.
  // The latest fills of each mappable file, newest first.
  absl::flat_hash_map<InodeId, std::vector<ByteRange>> filled_ranges_;
  absl::flat_hash_map<InodeId, RecentFills> recent_fills_;
  absl::flat_hash_map<InodeId, ByteRange> erased_pages_;  // See fill_during_punch.
  // By offset, until those pages are dropped.
  std::map<InodeId, std::multimap<uint64_t, MisplacedData>> misplaced_data_;
};

}  // namespace epochfs::fuse
