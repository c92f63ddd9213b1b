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

// Returns those that may be of `file`, or nothing if the process may not be inspected. Sends no
// request.
[[nodiscard]] std::optional<std::vector<int>> list_descriptors(pid_t process_id,
                                                               const MountedFile& file);

// Returns the process of a thread that has opened `file`, unless it has exited or closed the file.
[[nodiscard]] std::optional<pid_t> find_opener(pid_t thread_id, const MountedFile& file);

// The descriptors of one process that may have one FUSE handle.
struct HandleCandidates {
  pid_t process_id = 0;
  MountedFile file;
  uint64_t file_handle = 0;
  std::optional<std::vector<int>> descriptors;  // Initially the result of list_descriptors.
  bool is_probed = false;
};

// Excludes each descriptor with another handle. Sends kCompareHandleCommand through a duplicate of
// each, and returns those, because closing one waits for the lock of its inode. Blocks while the
// process is in execve.
[[nodiscard]] std::vector<FileDescriptor> probe_candidates(HandleCandidates& candidates);

}  // namespace epochfs::fuse
