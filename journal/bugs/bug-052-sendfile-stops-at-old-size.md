# Bug 52: `sendfile` and page faults stop at the old size

Status: a limit of FUSE.

Found by an independent tester (a model).

## Symptom

After another mount's append and `close`, `sendfile`, `splice`, `copy_file_range`, `FIONREAD` and page faults on an open
descriptor found the old end.

## Cause

The kernel compares with its cached size, and sends no request. A recall cannot update that size, because it precedes the
change.

## Fix

A session that releases an open file [watches](../../docs/internals/leases.md#watches) it. A resize of a watched file is a pending
mutation that returns once each watcher has updated its kernel. This replaces the polling of committed sizes.

- The watcher reads the committed size itself. That costs a round trip, but the shard checks the path of a restricted
  credential, and a delayed update carries no old value.
- A recall now waits only for the pending mutations of its own objects. It waited for all earlier ones, so a cut watcher
  would have delayed unrelated files.
- The first OPEN of a file takes the lease, because a recall can fall between it and the permission check.

## Rejected

Raising the kernel's size beyond the end at the recall needs no protocol. But `FIONREAD` and the offsets of appends would
be wrong, and each later read would depend on a shrink, which the kernel can ignore.

## What remains

- After a truncation within a page of a file that is cached through an `O_RDWR` descriptor, or beside a waiting read or write, `FIONREAD` is too large for a few round trips. The
  attempt to apply those without a lease caused [bug 411](bug-411-fault-beside-unleased-shrink.md).
- A mount whose session has expired keeps the old size until its next session. No request exists that it could fail.
- A writer before 0.3.0 did not wait. Such mounts are now [refused](../upgrade-end.md).

## Tests

`tests/reproducers/programs/known_sendfile_stops_at_old_size.py` passes. Six tests of sizes in
`tests/cluster/test_watches.py` failed before, and pass. `test_a_truncation_within_a_page_reaches_the_other_kernel` is an
expected failure for `O_RDWR`. `tests/participant/watch_test.cpp` covers the shard.

## Cost

While another mount has a file open, each append or truncation takes three round trips, and a cut watcher delays one of
them until its expiry. In a cut office such an append waits. That is 140 ms at a round trip of 40 ms, for each request of a
`write`. The kernel splits a cached `write` from untouched memory at each page, and 3 MiB then took 68 s at 10 ms. Other files stay local. The records need format version 3.

## Kernel source (6.12.124)

`filemap_splice_read` and `filemap_fault` (mm/filemap.c) compare with `i_size` before any request. A mount whose lease has ended cannot learn the size,
and the writer cannot wait for it for ever. Of the notifications in `fuse_notify` (fs/fuse/dev.c), only STORE changes that size, and only upwards. A smaller
one needs a reply, after which `truncate_inode_pages_range` sleeps on the partial page and zeroes it. Bug 411 was the failed attempt to do that without a lease.
