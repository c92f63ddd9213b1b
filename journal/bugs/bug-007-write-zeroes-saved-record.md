# Bug 7: a write past the old end zeroes a saved record

Status: fixed, except for a limit.

Found by an independent tester (a model).

## Symptom

Read-ahead, a `pwrite` past the old end and one store turned another mount's saved record into zeros.

## Cause

`fuse_perform_write` zeroes the cached gap from the kernel's outdated size before it sends a request.

## Fix

With `FUSE_HANDLE_KILLPRIV` instead of its second version, a GETXATTR precedes each cached write and
`fallocate`. It waits for the lease and the current size, and a recall then waits for the call. The
daemon checks `CAP_FSETID` itself.

A fatal signal withdraws an unread GETXATTR, and the dying call still zeroes the gap. So if the inode has
stayed locked since its size was raised, and no request names the holder, a fill searches `/proc` for a killed
writer and waits for it. If that writer sleeps on the fill, the fill fails. The kernel repeats a failed
read-ahead.

## Tests

`tests/reproducers/programs/store_after_read_ahead_zeroes_saved_record.py` loses 0 of 10 records. The
kernel model sends the GETXATTR, and no longer excuses the gap of an announced write.

`AKilledWriteBeyondAnOutdatedSizeZeroesNoData` covers the killed write, by the source of Linux 6.12. No cluster
test shows it, because such a write does not zero the gap on Linux 7.3. There, a byte that a mapping had stored beyond the end
survived a write that was killed in its GETXATTR, and was zeroed by one that was not killed.

Without `follow_killed_write`, that test loads zeros in the model of Linux 6.18.

## Cost

One more request per write through `O_RDWR`, per truncation and per `fallocate`, and one read of `/proc`
for the first such write to a file. This is on a build's path.

A read beside such a killed writer can get `EIO` or `SIGBUS`.

## Failed attempts

Answering the GETXATTR of a killed writer with `EINTR` let the write continue, because the kernel ignores
that error. The reply now claims that the attribute exists, so that a later request fails the call.

For the case below, a daemon outside the initial PID namespace let each such fill wait for the lock of the inode, and failed it if the holder was stalled. That passed the
expected failure, but gave `EIO` to a `read` beside an `lseek` in 1 of 60 resize seeds of the kernel model. A second version first searched `/proc` for a visible holder, and passed
150 seeds. With it, `read_starves_beside_many_threads.py` (bug 780) failed in 4 of 4 runs, against 0 of 3 before: a plain `read` outlasted 13 stalled appends. It was undone,
because that needs only ordinary calls in a container, and no real kernel has shown the loss.

## What remains

A caller outside the daemon's PID namespace is refused, so it cannot open a file, and its write through a passed descriptor
fails before the copy. Only if that write is also killed before the daemon has read its GETXATTR does it still zero the gap.
In Linux 6.12, `request_wait_answer` (fs/fuse/dev.c) withdraws the request, and
`fuse_perform_write` (fs/fuse/file.c) calls `truncate_pagecache_range` before it sends another.

`AKilledWriteOfAHiddenCallerZeroesNoData` in `tests/kernel_model/page_cache_race_test.cpp` is the expected failure. The same steps
with a real daemon in its own PID namespace lost nothing on Linux 7.3.
