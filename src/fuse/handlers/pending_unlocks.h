#pragma once

#include "fuse/handlers/fuse_adapter.h"

namespace epochfs::fuse {

// The kernel sends the RELEASE of a program that has exited only after the last READ of its handle,
// and no FLUSH precedes it. Ends the read-ahead of each execution of the file, then runs `on_done`.
void end_program_read_ahead(FuseAdapter& adapter, InodeId inode_id, const Task& on_done);

// The kernel sends a RELEASE only after the last READ of its handle. If that RELEASE may remove a
// lock, this holds the FLUSH `handle` until only a program keeps the file open. Unless the FLUSH is
// cancelled by then, `reply` runs and must answer it.
void run_when_releasable(fuse_req_t handle, InodeId inode_id, const fuse_file_info& info,
                         const Task& reply);

}  // namespace epochfs::fuse
