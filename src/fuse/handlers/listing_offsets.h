#pragma once

#include <cstdint>

#include "client/operation.h"

// The offsets of a directory listing. glibc fails the readdir of a 32-bit program, and truncates
// its telldir, at an offset above 31 bits. A request does not say which kind of program sent it, so
// every listing gets short offsets, except where one would skip an entry. Offsets below
// kFirstEntryPosition are left for "." and "..".

namespace epochfs::fuse {

// Returns the offset at which a listing continues after `entry`.
[[nodiscard]] uint64_t get_next_offset(const client::EntryView& entry);
// Returns the first position that a listing from `offset` visits.
[[nodiscard]] uint64_t get_first_position(uint64_t offset);

}  // namespace epochfs::fuse
