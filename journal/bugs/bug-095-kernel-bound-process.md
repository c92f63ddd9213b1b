# Bug 95: an unrelated process that stays in the kernel blocks recalls

Status: fixed.

## Found

By an independent tester (a model). A shell listed a directory and then ran `dd if=/dev/urandom bs=1G`. Another mount's
write waited 15 to 50 s.

## Cause

A recall waits until each thread has applied its last reply. The only proofs were a sleep, and a perf sample in user mode.
A thread that makes long calls in a row gives neither.

## Fix

Two more proofs (`src/fuse/transport/unrelated_call_proof.cpp`), tried after each 5 ms of the thread's CPU time:

- Its count of finished `read` and `write` calls has changed.
- Its kernel stack is in a call that resolves no path, outside FUSE, page caches and faults. The stack in `/proc` is current
  only while the thread has no CPU, so the daemon first moves to that CPU. This needs root.

A limit on CPU time was rejected: a truncation that drops a large page cache is still applying its reply after any such limit.
[Bug 296](bug-296-allocating-process.md) extended the list of such calls.

## Tests

`tests/reproducers/mount/kernel_bound_process_expires_session.py` fails on 7081d8a. With the fix, its writes took 0.1 to 0.2 s.

`ThreadState.WaitOutlastsALongSystemCallOfAThreadThatNeverSleeps` required a wait for an unrelated `getrandom`, which is this bug.
It now requires a wait for a long truncation.

## Cost

None while threads sleep or return within 5 ms.
