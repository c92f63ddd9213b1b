# Bug 3471: a mount rarely never becomes ready on Linux 6.12

Status: open.

Found by a developer (a model), in the stage `kernels`, after the fix of [bug 3460](bug-3460-write-back-deadlocks-new-mount.md).

## Symptom

One of about 300 clusters in guests did not start: a mount was not ready after 102 s, and `cluster up` killed it. No fault. The run kept no log or stack.

## Cause

Unknown. One candidate is what remains of bug 3460: the store to an `ErrorFile` waits for an early WRITE with the lock of the daemon's address space.
If another thread then calls `mmap`, a worker that faults cannot answer. But 75 further clusters started with the trigger of that bug.

## Fix left to try

Store to that page in a child process.

## Tests

None.
