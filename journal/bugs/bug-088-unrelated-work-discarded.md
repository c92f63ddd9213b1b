# Bug 88: a lost lock or a cut affects unrelated processes

Status: fixed, except for a limit.

## Found by

An audit of this journal (by a model).

## Symptom

After one process loses a lock, others that map a file which it has open for writing get `SIGBUS`. A cut
beside a contended mapping discarded the unsaved work of other processes.

## Cause

All processes share the pages of a file. FUSE reports neither `mmap` nor a store to a cached page
(`fuse_file_mmap` and `fuse_page_mkwrite` in `fs/fuse/file.c`), so the holder of the lost lock could store to
any page that another process has loaded. A write-back has no caller to hold back, so later mutations may
depend on it.

## Fix

A write-back that a cut could discard starts a new epoch. Until its commit, each other mutation returns only
once it is saved. So no other call that has returned is discarded with it.

The common case of the `SIGBUS` was SQLite: while one idle connection had lost its locks, each new process crashed on the
index of the write-ahead log. If a holder maps a file, and each handle of it has lost a lock on it, the next read-write
`open` now revokes that kernel inode, and restarts with a new one (`src/fuse/handlers/lost_mappings.cpp`). Those
descriptors failed for good anyway. Other calls that meet the old inode get `ESTALE`, and restart too.

A lock that no other mount has taken is no longer lost at all; see [Reclaiming file locks](../lock-reclaim.md) and
`tests/cluster/test_lock_reclaim.py`.

## Failed attempts

The first version applied to any file that only holders had open. A read-write `open` by another process revoked their kernel inode, and
restarted with a new one. That process could then map the file. But an `O_PATH` descriptor of a third process
gave `EIO` for good, and so did the holder's descriptor after it had closed its lock file. Both work today, so
the change was undone. [Process rules](../process-rules.md) lists earlier attempts.

## What remains

The `SIGBUS`, if the lock was on another file, or if the mapped file has another open descriptor or name, or its opener is
hidden or has exited. Serving the page would let the holder write without its lock, which turns an explicit error into
a silent one. Later write-backs of other mappings are also discarded with a lost one, and the mount needs
`epochfs recover`.

## Tests

`MappingCut.ALostWriteBackDiscardsNoOtherMutationThatHasReturned` fails with the fix disabled, and passes with
it. `test_a_lost_lock_does_not_affect_the_mapping_of_another_process` in `tests/cluster/test_locks.py` is an
expected failure. `test_new_sqlite_connections_work_beside_one_that_has_lost_its_locks` got `SIGBUS` before the
revocation, and passes.

## Cost

After such a write-back, the mutations of the mount wait for one round trip, or until the end of a cut.

A bind mount or an `O_PATH` descriptor of a single file gives `ESTALE` once its inode is revoked.

## Limit

In Linux 6.12, `fuse_page_mkwrite` and `filemap_map_pages` (`fuse_file_vm_ops` in `fs/fuse/file.c`) send no request, and a mapping
cannot change its inode. So a page that one process may load accepts the stores of every process that maps that inode. A contended
mapping's lease must be revocable in a cut, so its unsaved stores cannot be kept.
