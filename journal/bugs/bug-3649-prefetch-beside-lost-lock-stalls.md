# Bug 3649: beside a lost lock, a prefetch stalls an unrelated process or gives it `EIO`

Status: fixed.

Found by an independent tester (a model), who tested the fix of [bug 3521](bug-3521-daemon-of-lost-lock-holder-writes.md). A developer (a model) showed the other two triggers.

## Symptom

While a lost lock's handle is open, another process prefetches 4,096 single pages through `O_RDWR`, and calls `mkdir` and `rmdir`. Two of three runs gave `EIO`.
The third stalled for 122 s, with 3,102 threads in the daemon.

Such a process also got `EIO` if 400 of its threads made changes while it had its own descriptor of the locked file, or if its session leader exited during a change.

## Cause

An unknown result counts as a holder. Results were unknown without need:

1. Each fill read `/proc` and started its own probes, which delayed one another.
2. A probe was skipped while 256 closes were unfinished. Each probe counted as a close, even without a duplicate.
3. An ancestor that exited during `read_origins` had no start time and no cgroup, and so matched every lost handle.

## Fix

1. A thread has one scan or probe at a time. Its requests that arrive meanwhile share the next `LostLockCheck`. That check starts after their arrival, so no result is older than its request.
2. Only duplicates are closed and counted. At the limit, a probe that expects a duplicate waits within its timeout of 10 s, and any other one starts.
3. The check reads the ancestry again, and judges the caller as it would judge its next request.

A probe that reaches its timeout still counts as a holder, because it can be waiting for the request that has started it.

## Tests

These scripts in `tests/reproducers/sharing` fail without the fix:

- `prefetch_beside_lost_lock_stalls_mount.py`, also with `--own-descriptor`. A cgroup bounds the daemon's threads. The tester's version allowed 3 s for a call, but its control took 2.2 s
  at a load average of 134. This one allows 10 s, and also checks the number of threads.
- `concurrent_changes_beside_lost_lock_give_eio.py`
- `ancestor_exit_beside_lost_lock_gives_eio.py`

A session leader whose `execve` waited for the close of a file gave no `EIO` on Linux 6.1, 6.12 or 7.3, even without the fix. On 6.1 and 7.3 its `/proc/PID/stat` was read meanwhile, and did not block.

## Cost

Only while a handle with a lost lock is open: a request can wait for the checks of its thread's earlier requests. While 256 closes are blocked, a call gets its `EIO` after 10 s instead of at once.
