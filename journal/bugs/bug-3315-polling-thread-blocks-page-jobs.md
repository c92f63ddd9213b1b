# Bug 3315: the polling thread of io_uring blocks page jobs

Status: fixed.

Found by an independent tester (a model), in 0.4.0.

## Symptom

After one read through a ring with `IORING_SETUP_SQPOLL`, another mount's write waited for the expiry of the healthy reader. A mapping then kept
its old data, and a local `chmod` hung.

## Cause

The daemon waits until a thread that has received a reply sleeps, runs in user mode or shows an unrelated call. The polling thread does none of these.

## Fix

Its stack counts as an unrelated call unless it has a frame of FUSE or the page cache. That thread passes each request that needs a lookup to a worker.

## Tests

`tests/reproducers/programs/polling_io_uring_thread_*.py`, and `APollingThreadOutsideFuseIsUnrelated` in `tests/fuse/thread_state_test.cpp`.

## Cost

None.
