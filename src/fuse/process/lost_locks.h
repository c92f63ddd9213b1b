#pragma once

#include <sys/types.h>

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <tuple>
#include <utility>
#include <vector>

#include "base/result.h"
#include "client/client.h"
#include "fuse/process/ancestry.h"
#include "fuse/process/descriptors.h"
#include "fuse/process/handle_table.h"

namespace epochfs::fuse {

// Call it before each attempt to set a lock. Reads /proc only for the first one of the handle.
void record_lock_origin(HandleTable& handles, uint64_t file_handle, pid_t thread_id);

// Finds the holders of the file locks that were lost with an earlier session. It keeps what it has
// read, so it serves only requests that have arrived before its first use.
class LostLockCheck {
 public:
  explicit LostLockCheck(dev_t device_number) : required_scan_{.device_number = device_number} {}

  // Fails like Client::check_handle_locks if one of the threads may still rely on a lost lock. A
  // lock does not say which files it protects, so such a thread may change none. That applies to
  // each process that has a descriptor or a mapping with the lock's handle, and to its descendants.
  // With `may_postpone`, it fails with kPostponed instead of scanning a large process. The caller
  // then runs get_required_scan on another thread, passes the result to record_scan, and repeats
  // the check. If get_unread_origins has a value, it calls read_origins and record_origins instead.
  [[nodiscard]] Result<void> check_threads(const client::Client& client, const HandleTable& handles,
                                           std::span<const pid_t> thread_ids, bool may_postpone);
  // Whether check_threads has already excluded each thread as a holder of each lost lock.
  [[nodiscard]] bool has_passed(const client::Client& client, const HandleTable& handles,
                                std::span<const pid_t> thread_ids) const;
  [[nodiscard]] const DescriptorScan& get_required_scan() const { return required_scan_; }
  void record_scan(const DescriptorScan& scan);
  [[nodiscard]] std::optional<std::vector<ProcessOrigin>> get_unread_origins() const;
  void record_origins(std::vector<ProcessOrigin> origins);
  // Once a check has failed, no result is final until this returns null.
  [[nodiscard]] HandleCandidates* find_unprobed_candidates();

 private:
  using Descriptors = std::optional<std::vector<int>>;
  using OpenerIds = std::set<std::optional<pid_t>>;  // Results of get_opener_id.

  struct Ancestor {
    pid_t process_id = 0;
    pid_t orphan_id = 0;  // As in HandleCandidates.
  };

  struct Caller {
    Ancestry ancestry;
    bool has_read_origins = false;
    // The results of list_ancestors, by the result of find_opener.
    std::map<std::optional<pid_t>, std::vector<Ancestor>> ancestors;
  };

  [[nodiscard]] Result<Descriptors> get_descriptors(const Ancestor& process, InodeId inode_id);
  // Returns the process of the handle's opener, unless it has exited or is unknown.
  [[nodiscard]] std::optional<pid_t> get_opener_id(const FileHandle& handle);
  // Returns the openers of the file's handles without a lost lock.
  [[nodiscard]] OpenerIds list_other_openers(const client::Client& client,
                                             const HandleTable& handles, InodeId inode_id);
  // Like get_opener_id, but also returns nothing if that process has closed the file.
  [[nodiscard]] Result<std::optional<pid_t>> find_opener(const FileHandle& handle);
  // Returns the caller's process and its ancestors, and the former ones that may have the handle.
  [[nodiscard]] Result<std::span<const Ancestor>> list_ancestors(Caller& caller,
                                                                 const FileHandle& handle);
  [[nodiscard]] Result<bool> may_rely_on_handle(Caller& caller, uint64_t file_handle,
                                                const FileHandle& handle,
                                                const OpenerIds& other_opener_ids);

  std::set<uint64_t> known_handles_;  // Those with a lost lock.
  DescriptorScan required_scan_;      // Names their files.
  bool may_postpone_ = false;         // The argument of the current check_threads.
  std::map<std::pair<pid_t, InodeId>, Descriptors> scanned_descriptors_;
  std::map<pid_t, std::set<InodeId>> mapped_inode_ids_;  // By process.
  // By opening thread and FileHandle::owner_process_id.
  std::map<std::pair<pid_t, pid_t>, std::optional<pid_t>> opener_ids_;
  std::map<pid_t, Caller> callers_;        // By thread.
  std::optional<pid_t> unread_thread_id_;  // The check waits for its origins.
  // By process, orphan and handle.
  std::map<std::tuple<pid_t, pid_t, uint64_t>, HandleCandidates> candidates_;
  // By thread and handle. A request must not fail a repeated check after its mutation.
  std::set<std::pair<pid_t, uint64_t>> passed_checks_;
  bool has_failed_ = false;
};

}  // namespace epochfs::fuse
