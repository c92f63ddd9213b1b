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

## Calls of over 11 s under load

Under load, `data/full_file_system_starts_unbounded_threads.py` exceeded its limit of 11 s per call. A refused write
waits for the drain of its own file, and that drain waited for the write until a probe proved its stall. That took 1 or 2 s
and two scans of all threads, of up to 1.6 s each in traces. The requests of other mounts waited for those drains too.
Three changes were tried:

1. A later part of a split write is stalled at once if it waits for the space of its own file's pages
   (`Operation::waits_for_own_pages`). The daemon holds that request, so no scan is needed.
2. A shard stops waiting for the grant of a session as soon as that session waits for a reclaim itself. Before, it skipped
   only the sessions that were waiting when the recall began. In both cases, a request can be refused while such a session holds space.
3. A scan parses only the state of each thread. For 6,000 threads it takes about 180 ms of CPU time instead of 300 ms.

The script ran on one core (`taskset`) of a machine with a load average of 55 to 180. It stops at 11 s.

| Parts | Longest call of each run |
|---|---|
| None | 8.8 s, and three times over 11 s |
| 2 | Over 11 s |
| 1 and 3 | 7.7 s, and over 11 s |
| All | 2.9, 3.2, 3.9, 4.0 and 8.5 s |

Only part 3 was kept. Parts 1 and 2 caused [bug 890](bug-890-cached-holes-shorten-append.md) and made
[bug 891](bug-891-waiting-holder-causes-enospc.md) more frequent, and those wrong answers are worse than the wait.

## The wait is removed

A recall of space no longer drains the file, so it waits for no write; see [The space that cached pages need](../held-space.md).
`AWriteGetsTheSpaceOfItsFilesPagesWithoutAProbe` in `tests/kernel_model/full_file_system_test.cpp` covers it. The script is unchanged.

## Failed attempts

Each row has five runs of 40 s. Neither change was kept, because neither removes the wait.

| Change | Longest call of a run |
|---|---|
| None | 4.8 to 10.8 s |
| Repeat the space recall every 250 ms | 5.3 to 7.1 s |
| Probe a drain every 250 ms, which can also exhaust its restarts sooner | 4.9 to 6.3 s |

Two more changes were rejected. With a timeout on the wait of a refused write, a timer would cause `ENOSPC`. A probe
of its page job after 100 ms could take a job that is only slow for a stalled one, and then skip a dirty page.
