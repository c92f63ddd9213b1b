#pragma once

#include <sys/stat.h>

#include <cstdint>
#include <ctime>

#include "client/operation.h"

namespace epochfs::client {

// Returns the S_IFMT bits of `type`.
[[nodiscard]] mode_t get_type_bits(proto::FileType type);
// Returns FILE_TYPE_UNSPECIFIED for unknown S_IFMT bits.
[[nodiscard]] proto::FileType get_file_type(mode_t mode);

[[nodiscard]] timespec make_timespec(int64_t time_ns);
// Saturates outside the years 1678 to 2262, and never returns kCurrentTime.
[[nodiscard]] int64_t get_time_ns(const timespec& time);

[[nodiscard]] struct stat make_stat(const InodeView& inode);

}  // namespace epochfs::client
