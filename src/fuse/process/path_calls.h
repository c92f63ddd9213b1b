#pragma once

#include <cstdint>
#include <string>

#include "fuse/coherence/kernel.h"
#include "fuse/process/descriptors.h"

namespace epochfs::fuse {

// How a system call has reached the inode of a request that names no file handle.
enum class PathUse : uint8_t {
  kNone,           // Through a descriptor or a mapping.
  kRestartable,    // By a path, which the kernel walks again after ESTALE. Any unknown call.
  kUnrestartable,  // By a path, and ESTALE reaches the program.
  kPrecedesEntry,  // By a path, and a request that finds or changes an entry follows.
};

// The thread of `call` must be waiting for that request. Trusts no memory of the thread.
[[nodiscard]] PathUse classify_path_use(const SystemCall& call, const MountedFile& file,
                                        bool is_directory);
// Even if the call ignores that argument, its process can reach the file without a path.
[[nodiscard]] bool has_descriptor_argument(const SystemCall& call, const MountedFile& file);
[[nodiscard]] bool is_revalidation_stack(const std::string& stack);

}  // namespace epochfs::fuse
