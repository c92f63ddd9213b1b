# Bug 93: on a full file system, calls deadlock and the daemon starts threads without limit

Status: fixed.

## Found

Two independent testers (models) found it separately. With one process retrying a write that got `ENOSPC`, a
read and a write of another file blocked, and the daemon passed 500 threads in 3 s. One run reached 3,685 threads.

## Cause

1. Each space recall started another drain of the same files. A drain postpones page fills, and restarts if a write
   sleeps on such a fill. With a steady supply of drains, one was always in a phase that postponed the fill.
2. Each drain blocked one thread on the lock of the inode.
3. Each drain started its own scans of `/proc`, per file and second, each on a thread. The scans delayed one another.

## Fix

1. A file has one space drain at a time (`RecallHandler::recall_held_space`). The shard repeats its recall anyway.
2. Jobs that wait for the lock of one inode run in order (`KernelNotifier::submit_lock_job`).
3. One scan runs at a time, and serves all tasks that preceded it (`Coherence::start_thread_scan`).

The pool has no cap, because a blocked job can wait for a queued one. Its size now follows the number of blocked
files and calls, and not the number of recalls.

## Tests

| Script in `tests/reproducers` | 7081d8a | Fixed |
|---|---|---|
| `history/full_file_system_deadlock_and_thread_leak.py` | Fails | Passes, with 41 threads |
| `data/full_file_system_starts_unbounded_threads.py` | Passed in my one run, with 166 threads and a call of 6.0 s. It failed 4 of 4 for its tester. | Passes, with 20 threads and 2.3 s |

Part 2 has no test of its own. Two attempts to multiply the lock jobs without space recalls failed on 7081d8a too.
Recalls of 150 names in a locked directory used three threads. Reads of a mapped file whose lock a waiting `fchmod`
held did not return before that call.

## Cost

A stall probe can wait for one more scan. A build does not reach this code unless its leases are recalled.

## Limit

At a load average above 250, `data/full_file_system_starts_unbounded_threads.py` twice exceeded its limit of 11 s per call.
It stops at that limit, so the full duration of those calls is unknown. Under less load, the longest call of a run took 4 to 11 s.

Traces of such passing runs show the wait. A shard recalls space that the pages of a mount hold. Their drain often takes 1, 2 or 3 s,
which are multiples of the interval of its stall probes. The mount returns the space only when the shard repeats its recall,
up to 1 s later. A write needs two refusals before it fails, and so waits for several such rounds. No timeout bounds their sum.

## Failed attempts

Each row has five runs of 40 s. Neither change was kept, because neither removes the wait.

| Change | Longest call of a run |
|---|---|
| None | 4.8 to 10.8 s |
| Repeat the space recall every 250 ms | 5.3 to 7.1 s |
| Probe a drain every 250 ms, which can also exhaust its restarts sooner | 4.9 to 6.3 s |
