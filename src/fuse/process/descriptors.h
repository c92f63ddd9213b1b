#pragma once

#include <sys/ioctl.h>
#include <sys/types.h>

#include <cstdint>
#include <optional>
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

// Sends no request. Returns nothing if the process may not be inspected.
[[nodiscard]] std::optional<std::vector<int>> list_descriptors(pid_t process_id,
                                                               const MountedFile& file);

// Needs the right to trace the process. After a failure the result is invalid, and errno is set.
[[nodiscard]] FileDescriptor duplicate_descriptor(pid_t process_id, int descriptor);
// Sends no request. Returns nothing after an error.
[[nodiscard]] std::optional<bool> is_descriptor_of_file(int descriptor, const MountedFile& file);

// The descriptors of one process that may have one FUSE handle.
struct HandleCandidates {
  pid_t process_id = 0;
  MountedFile file;
  uint64_t file_handle = 0;
  std::optional<std::vector<int>> descriptors;  // Initially the result of list_descriptors.
  bool is_probed = false;
  bool has_handle = false;  // The probe has found it.
};

// Excludes each descriptor with another handle, which needs the right to trace the process. Sends
// kCompareHandleCommand through a duplicate of each. Returns those, because closing one waits for
// the lock of its inode.
[[nodiscard]] std::vector<FileDescriptor> probe_candidates(HandleCandidates& candidates);

}  // namespace epochfs::fuse
