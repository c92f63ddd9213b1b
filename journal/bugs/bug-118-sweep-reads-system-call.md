# Bug 118: the daemon can deadlock on `/proc/TID/syscall` of a thread in `execve`

Status: fixed.

Found by a reviewer (a model) who read the code and the journal.

## Symptom

Not seen: Linux 7.3 does not hold that lock while `execve` waits for FLUSH. Older kernels do.

## Cause

The sweep of restarted calls read the system call of each recorded thread under the handlers' lock,
only to learn whether it had exited.

## Fix

It reads `/proc/TID/status`.

Fills on a full file system, beside a hole punch and beside a cached write read that file for a thread
that need not be waiting. Another thread now reads it.

## Tests

`EventOrder.ARestartInspectsOnlyItsOwnThread`. The three tests `EventOrder.*DefersItsInspection` cover those fills, and
fail if `inspect_thread` reads the file itself. No test shows the deadlock, which Linux 7.3 cannot have.

## Cost

None.
