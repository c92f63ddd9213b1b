#pragma once

#include "base/result.h"
#include "kernel_model/history.h"

namespace epochfs::kernel_model {

// Checks the calls of all mounts. The error message starts with the name of the violated check.
//
// "stale read" (P1 to P4): each read of a register returns the value of a write that started before
//   the read ended, and that no durable write had replaced when the read started. A write is
//   durable unless its mount later reported a loss. Even then it is durable if it was saved (P1),
//   or if another mount has seen it or a later mutation of the same mount (P2). A write that
//   another mount has seen is complete for all other mounts, even if its call has not returned.
// "false hole": if a read returns a cell of zeros, an extension has skipped that cell since the
//   truncation that removed its data.
// "lost append": each durable append is in the final file.
// "stale time": a durable change between two calls of stat changes the modification time.
// "lock": no two sections under the exclusive lock of one file overlap.
[[nodiscard]] Result<void> check_history(const History& history);

}  // namespace epochfs::kernel_model
