#pragma once

#include <sys/types.h>

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <utility>
#include <vector>

#include "base/result.h"
#include "client/client.h"
#include "fuse/process/descriptors.h"
#include "fuse/process/handle_table.h"

namespace epochfs::fuse {

// Finds the holders of the file locks that were lost with an earlier session, for one request.
class LostLockCheck {
 public:
  explicit LostLockCheck(dev_t device_number) : required_scan_{.device_number = device_number} {}

  // Fails like Client::check_handle_locks if one of the threads may still rely on a lost lock. A
  // lock does not say which files it protects, so such a thread may change none. That applies to
  // each process that has a descriptor with the lock's handle, and to its descendants. With
  // `may_postpone`, it fails with kPostponed instead of scanning a large process. The caller then
  // runs get_required_scan on another thread, passes the result to record_scan, and repeats the
  // check.
  [[nodiscard]] Result<void> check_threads(const client::Client& client, const HandleTable& handles,
                                           std::span<const pid_t> thread_ids, bool may_postpone);
  [[nodiscard]] const DescriptorScan& get_required_scan() const { return required_scan_; }
  void record_scan(const DescriptorScan& scan);
  // Once a check has failed, no result is final until this returns null.
  [[nodiscard]] HandleCandidates* find_unprobed_candidates();

 private:
  using Descriptors = std::optional<std::vector<int>>;

  [[nodiscard]] Result<Descriptors> get_descriptors(pid_t process_id, InodeId inode_id);
  // Returns the process of the handle's opener, unless it has exited or closed the file.
  [[nodiscard]] Result<std::optional<pid_t>> find_opener(const FileHandle& handle);
  [[nodiscard]] Result<bool> may_rely_on_handle(const std::vector<pid_t>& process_ids,
                                                uint64_t file_handle, const FileHandle& handle);

  std::set<uint64_t> known_handles_;  // Those with a lost lock.
  DescriptorScan required_scan_;      // Names their files.
  bool may_postpone_ = false;         // The argument of the current check_threads.
  std::map<std::pair<pid_t, InodeId>, Descriptors> scanned_descriptors_;
  std::map<std::pair<pid_t, uint64_t>, HandleCandidates> candidates_;  // By process and handle.
  // By thread and handle. A request must not fail a repeated check after its mutation.
  std::set<std::pair<pid_t, uint64_t>> passed_checks_;
  bool has_failed_ = false;
};

}  // namespace epochfs::fuse
