# Bug 537: a `stat` beside another returns an old change time

Status: a limit of FUSE.

Found by the test suite.

## Symptom

After a `setxattr` on the same mount, one `stat` returned the previous change time.

## Cause

Not confirmed. The kernel marks attributes valid before it stores them, and reads them without a lock; see
[kernel-model.md](../kernel-model.md#one-old-change-time-on-linux-61).

## Attempts

A prototype gave replies no timeout until one thread had received the new attributes twice. It showed no old time in 147,000
changes, against 2 in 188,000 without it, which proves nothing. It was not kept. It adds at least one GETATTR to each change, and
cannot close the race in kernels with the eviction counter: their `fuse_change_attributes_common` clears the invalid flags before
it stores the new timeout, and an invalidation leaves the old timeout in place.

Two methods would be right. The kernel could cache no attributes, which costs a request for each name on each path and for each
`read`. Or each change and recall could wait for a `statx` by the daemon. The first was built for regular files only, and undone, because
builds no longer ran at local speed. Directories would need it too. These are the medians of three alternating runs on an overloaded machine, with 783 C++ headers:

| Workload | With timeouts | Without |
|---|---|---|
| Ten `stat` calls on each | 25 ms | 179 ms |
| The same in eight processes | 53 ms | 910 ms |
| Open, read and close each | 39 ms | 74 ms |
| `g++ -E` of `bits/stdc++.h` | 241 ms | 338 ms |

The second was not built. It would add a `statx` and its request to each `write`, `create` and `unlink`.

## Tests

`test_late_reply_does_not_hide_a_change_by_the_same_mount` showed it once at 14b7727, and in 1 of 36 runs at
14840dc. One old time among its 1,000 changes is an expected failure, and a second one fails the test.
At a load average of
about 200, one run had two. `tests/reproducers/mount/stat_beside_another_returns_old_time.py` shows it about once in 100,000 changes.

## Kernel source (6.12.124)

`fuse_change_attributes_common` (fs/fuse/inode.c) clears `inval_mask` and sets `i_time` before it stores the mode, owner and times.
`fuse_update_get_attr` (fs/fuse/dir.c) tests those two and calls `generic_fillattr` without `fi->lock`. Only a daemon that lets the kernel cache no attributes avoids that.
