#pragma once

#include "fuse/handlers/fuse_adapter.h"

namespace epochfs::fuse {

// The kernel sends the RELEASE of a program that has exited only after the last READ of its handle,
// and no FLUSH precedes it. Ends the read-ahead of each execution of the file, then runs `on_done`.
void end_program_read_ahead(FuseAdapter& adapter, InodeId inode_id, const Task& on_done);

}  // namespace epochfs::fuse
