#pragma once

#include <sys/ioctl.h>
#include <sys/types.h>

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "base/file_descriptor.h"
#include "model/identifiers.h"

// The descriptors that other processes have of this mount's files.
namespace epochfs::fuse {

// Returns 1 if the descriptor has the FUSE handle in its argument, and otherwise 0.
inline constexpr unsigned kCompareHandleCommand = _IO(0xEF, 1);

struct MountedFile {
  dev_t device_number = 0;
  InodeId inode_id = 0;
};

// The descriptors that one process may have of some files.
struct DescriptorScan {
  pid_t process_id = 0;
  dev_t device_number = 0;
  // The keys are the input. Each value is absent if the process may not be inspected.
  std::map<InodeId, std::optional<std::vector<int>>> descriptors;
};

// Fills the values of `scan.descriptors`, and sends no request. Returns false, with incomplete
// values, if the process has at least `entry_budget` threads and descriptors.
bool scan_descriptors(DescriptorScan& scan, size_t entry_budget = SIZE_MAX);

// False once each thread of the process is exiting. Takes no lock of the process.
[[nodiscard]] bool has_live_thread(pid_t process_id);

// The descriptors of one process that may have one FUSE handle.
struct HandleCandidates {
  pid_t process_id = 0;
  MountedFile file;
  uint64_t file_handle = 0;
  std::optional<std::vector<int>> descriptors;  // Initially the result of scan_descriptors.
  bool may_have_mapping = false;                // One that keeps the handle without a descriptor.
  // The mapping may have another handle, and keeps no lock. It counts unless a descriptor in the
  // process's session explains why the handle is still open.
  bool has_other_handle = false;
  pid_t orphan_id = 0;  // Unless it is 0, the process counts only as a former ancestor of that one.
  bool is_caller = false;  // Its asynchronous request can outlive its threads.
  bool is_probed = false;
  std::optional<std::set<InodeId>> mapped_inode_ids;  // Of this mount, if the probe has read them.

  [[nodiscard]] bool has_descriptor() const { return descriptors && !descriptors->empty(); }
  [[nodiscard]] bool has_candidate() const { return may_have_mapping || has_descriptor(); }
};

// Excludes each descriptor with another handle, an absent mapping, and everything if the process
// has started after `orphan_id` or is an ancestor that has exited. Sends kCompareHandleCommand
// through a duplicate of each descriptor, and returns those, because closing one waits for the lock
// of its inode. Blocks while either process is in execve.
[[nodiscard]] std::vector<FileDescriptor> probe_candidates(HandleCandidates& candidates);

}  // namespace epochfs::fuse
