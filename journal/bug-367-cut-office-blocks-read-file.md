# Bug 367: a cut office blocks a file that it has only read

Status: partly fixed.

## Found by

An independent tester (a model).

## Symptom

Another office could not read a file that was open with `O_RDWR`, and idle for 40 s.

## Cause

No sweep lowers the lease of a file with reserved pages. FUSE does not show whether a mapping still uses them.

## Failed attempts

The first kept the pages, and ended only the edge backing. By the code, a cut then discarded a later store if
another office merely listed the file. The second dropped the pages after 30 s without a fill, and lost data:
[bug 513](bug-513-lease-sweep-discards-direct-read.md). Both passed the script, and were undone.

## Fix

After 20 s without a fill or a write, the daemon duplicates a descriptor of the file from its opener. It calls
`POSIX_FADV_DONTNEED`, which spares mapped, pinned and dirty pages, and then `cachestat`. The `close` waits for the
write-backs. If no page was left and none was requested meanwhile, the reservation ends, and the usual sweeps lower
the lease. No page is invalidated, so a wrong guess cannot lose one.

## What remains

A file with a mapped page stays blocked, because a store to it sends no request. So does any such file before Linux 6.5,
which has no `cachestat`, or if its opener is hidden or has exited. `mincore` needs a mapping in the daemon, and
`munmap` would hold the daemon's `mmap_lock` during a write-back.

## Tests

`tests/reproducers/sharing/cut_office_blocks_file_that_it_only_read.py` was an expected failure, and passed with the
fix. So did the script of bug 513. With `--mapped` it is an expected failure.

## Cost

The kernel's unmapped pages of a file that is open with `O_RDWR` are evicted after those 20 s, even if a program keeps
reading them. They return from the daemon's caches, after a round trip if the lease was lowered meanwhile.
