# Bug 3471: a mount rarely never becomes ready on Linux 6.12

Status: open, because the removed cause is unconfirmed.

Found by a developer (a model), in the stage `kernels`, after the fix of [bug 3460](bug-3460-write-back-deadlocks-new-mount.md).

## Symptom

One of about 300 clusters in guests did not start: a mount was not ready after 102 s, and `cluster up` killed it. No fault. The run kept no log or stack.

## Probable cause

What remained of bug 3460: the store to an `ErrorFile` waited for an early WRITE with the lock of the daemon's address space. Before it reads that WRITE,
the worker can start a thread of `CpuWorkers`, whose `mmap` needs that lock. That takes a busy CPU at one of its first reviews of the load.

## Change

A child process stores to that page, so no thread of the daemon holds its lock during a request. The stage `kernels` then passed once.

## Failed attempts at a test

About 50 starts of the earlier build had the trigger of bug 3460, and about 20 more had a worker that `ptrace` stepped through its system calls.
None showed an early WRITE, so none reached the deadlock.
A trace showed that the store wakes the flusher but does not sleep, so the flusher must preempt it.

With `SCHED_FIFO` for the kernel's workers, one of four starts had a store that waited for its WRITE. That was the changed build on Linux 6.1, which started.
A build that stored in the daemon again then started 12 of 12 times on each of the two kernels, with that policy and the trigger of bug 3460.
Those runs did not record whether a store waited.

## Tests

None.

## Cost

One child process for each relay (bug 3840).
