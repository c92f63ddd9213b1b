# Bug 25: a store beside a `write` is lost or undoes it

Status: fixed, except for a limit.

Found by a reviewer (a model) who read the code and the journal.

## Symptom

A mapping showed the data of a killed `write` that the file never got. A store could also be discarded,
or undo a concurrent `write`.

## Cause

The kernel copies into pages before the WRITE, when the mount may have no lease. The daemon also ignored
a refill by the writer's own thread.

## Fix

The lease now precedes the copy; see [bug 7](bug-007-write-zeroes-saved-record.md). The writer's fills
after its GETXATTR count as refills. The `close` by a killed process drops the file's pages.

Each `close` of a writable descriptor from outside the daemon's PID namespace does the same.

## Tests

A case of `tests/cluster/test_page_cache_races.py` kills a write before the daemon reads it. On 0.2.0 the
mapping then showed its data; now it matches the file. `AStoreDoesNotUndoAWriteThatRefilledItsOwnPage`
covers the refill.

`ACloseFromAnotherPidNamespaceDropsThePageOfAKilledWrite` covers that `close`.

## Cost

One read of `/proc` per `close` of a read-write file with cached pages.

## Failed attempts

Direct `O_RDWR` descriptors made the expected failure pass, and were undone; see [bug
11](bug-011-direct-read-into-mapping.md).

## What remains

The interval between the kill and that `close`, and a fault between a failed WRITE and the drop of its
page. `request_wait_answer` withdraws each unread request of a killed thread, and `fuse_fill_write_pages`
copies regardless, so the daemon receives nothing. That pytest case and
`ALoadDoesNotShowAKilledCachedWrite` are expected failures.

By the source of Linux 6.1 and 6.12, no fix exists while such a write uses the page cache:

- Before the copy, only `file_remove_privs` can fail the call. It ignores a withdrawn GETXATTR, and a signal can also follow
  the reply. The daemon gets no event between the copy and a load.
- `fuse_send_write_pages` then only clears the valid flag, and leaves the page mapped.

On the latest test kernel, Linux 7.3.0, the pytest case passed in 6 of 6 runs, also with the daemon from before the last
changes. There the page leaves the mapping during the kill although the daemon is paused, as `/proc/self/smaps` showed. So
its expected failure depends on the kernel, and is not strict. That of the kernel model is.
