# Bug 3011: a local call drops mapped pages

Status: fixed.

Found by an independent tester (a model), in 0.4.0.

## Symptom

A local `stat`, or a `chmod` or `fsync` of an unrelated directory, loses fsynced data that a direct read put into a mapping. No
fault. Extends 11 and 584.

## Cause

Two drops had no reason in coherence, and removed pages that the read had pinned. The daemon wrote mapped pages back by invalidating them.
And the kernel drops all pages of a file when a reply has a new modification time, which each write-back causes.

## Fix

For a local write-back, the daemon opens the file by its handle and calls `sync_file_range`. The requests of that open need no lease, and
its close sends no FLUSH. If the open fails, the daemon drops the pages as before. So it does for a killed writer.

While a file is reserved, only this mount changes it. So the kernel does not get its new modification time: an invalidation makes it ignore
the reply to a GETATTR, which `stat` still returns. A LOOKUP, LINK or listing carries the previous time without a timeout.

## Tests

`tests/reproducers/programs/local_call_discards_read_into_mapping.py` in three variants, `test_local_write_back_keeps_the_mapped_pages` in
`tests/cluster/test_mappings.py` with eight calls, and `LocalCallsFollowTheStoresAndDropNoPage` in the kernel model.

## Cost

Once a file has changed while it is cached through an `O_RDWR` descriptor, each `read` and `stat` of it sends a GETATTR. Before, each change lost
its whole cache.

Each `chmod`, `fsync` or move of a directory opens every such file. That shows in `inotify`; see also [bug 3241](bug-3241-write-back-breaks-file-lease.md).

Recalls and the kernel's own drops still lose pinned pages; see [bug 11](bug-011-direct-read-into-mapping.md).
