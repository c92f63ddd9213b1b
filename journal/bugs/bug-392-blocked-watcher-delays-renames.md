# Bug 392: a cut office delays directory renames in an unrelated tree

Status: fixed, except for a limit.

Found by an independent tester (a model).

## Symptom

While one `mv` on a watcher waited for a cut office, each move of a watched directory took a lease period, and `..`
stayed old.

## Cause

That `mv` holds `s_vfs_rename_mutex`, without which `__d_unalias` moves no dentry to another parent.

## Fix

The watcher answers once its lookup has been blocked for 2 s beside a waiting call. The moves took at most 2.6 s.

## What remains

`getcwd` is old until the `mv` returns. Only failing that call would release the mutex. Since [bug 3035](bug-3035-parent-path-deletes-file-in-old-parent.md), each path
walk from the directory waits that long, even in programs that use neither the cut office nor `..`.

## Tests

`WatchingMounts.AMoveReachesAKernelWhoseRenameWaitsForACutOffice` checks the fix in the kernel model, and shows what remains.

`tests/reproducers/programs/cut_office_stalls_unrelated_directory_renames.py` is an expected failure.

The script passed in one of three later runs, so it is marked as a race.

## Cost

The watcher's kernel can keep the old path after that early answer.

## Limit

In Linux 6.12, `lock_rename` (`fs/namei.c`) holds `s_vfs_rename_mutex` until the reply to the RENAME. Without that mutex,
`__d_unalias` (`fs/dcache.c`) moves no dentry to another parent. The daemon can only fail the waiting rename, or delay the other
one for the whole cut.
