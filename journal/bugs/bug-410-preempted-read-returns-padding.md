# Bug 410: a preempted `read` returns zeros for another mount's append

Status: a limit of FUSE.

The developers (models) recorded it as a limit in `docs/posix.md`.

## Symptom

A cached `read` of the last page returns zeros for bytes that another mount has just appended. It was seen only in the
kernel model. On a real, overloaded machine, four readers made 4 million reads beside 348 appends without one.

## Cause

`filemap_read` reads `i_size` after it has taken the page, and does not check that the page is still cached. A reader that
is preempted there for the whole recall copies the old padding up to the new size. Since the fix of bug 52, that size
arrives after a few round trips even if no other call asks for it, so a shorter preemption suffices.

## Attempts

The read sends no request, so the daemon must let the possible readers run before it raises a size, for at most 1 s; see bug 356.

The first version waited for all threads each time. Beside four busy processes on one CPU, the median append rose from 14 to 114 ms. At a load average of 160,
the cluster tests of appends beside readers did not end within several minutes.

The second did that only once for each open file. It then gave the file no attribute timeout, and waited only for the threads that had sent a GETATTR. It passed the expected
failure, and the median append took 14.6 ms. But the kernel model's seed 1006000000274 then gave `EIO` to a store, apparently as in bug 24. That version is left to finish.

## Tests

`PageCacheRace.AReadThatIsPreemptedDuringAnExtensionReturnsNoPadding` in `tests/kernel_model` is an expected failure.

## Kernel source (6.12.124)

`filemap_read` (mm/filemap.c) calls `filemap_get_pages`, then `i_size_read`, and then copies. It holds only a reference to the folio, so an
invalidation does not wait for it, and it sends no request by which a daemon could know the reader.
