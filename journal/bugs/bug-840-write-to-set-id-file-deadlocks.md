# Bug 840: a write that clears a set-id bit deadlocks its file

Status: fixed.

Found by an independent tester (a model).

## Symptom

A user without `CAP_FSETID` extends a set-user-ID file through `O_RDWR`. Another process on that mount reads it, and another mount
extends it too. Without a fault, all three block within seconds. In one run the other mount continued after 67 to 103 s, and two
local writes were still blocked when the run ended, after over 6 minutes. Release 0.2.0 blocks too.

## Cause

`prepare_cached_write` postpones a WRITE during a refresh, whose `statx` slept in `fuse_update_get_attr` until that write ended.

The source of Linux 7.3 was not available, and the older version that was read has no such wait. A minimal FUSE server that held a
WRITE showed the same stack address. It takes three conditions: the write extends the file, the reply to the GETATTR has a larger
size than the kernel's, and the mask has `STATX_SIZE`. The mode does not matter, so the set-id bit probably only causes the refresh.

## Fix

The `statx` of a refresh omits `STATX_SIZE`. With such masks, the kernel still sent the GETATTR to the minimal server, and stored the size
and mode as before. The daemon's other `statx` calls use `AT_STATX_DONT_SYNC`. The fix has no known cost.

In one run before the fix, the writer instead slept on the reader's page fill for 25 s, while the other mount kept writing. By the code,
that has the cause of bug 843.

## Tests

`tests/reproducers/programs/write_to_set_id_file_deadlocks.py` is a race. It failed in 2 of 2 runs before the fix, and passed in 6 of 6
after it. The kernel model does not have this wait.
