# Bug 88: a lost lock or a cut affects unrelated processes

Status: open.

## Found by

An audit of this journal (by a model).

## Symptom

After one process loses a lock, others that map a file which it has open for writing get `SIGBUS`. A cut
beside a contended mapping discards the unsaved epochs after its write-back.

## Cause

All processes share the pages of a file. FUSE reports neither `mmap` nor a store to a cached page, so the
holder of the lost lock could store to any page that another process has loaded. A write-back has no caller to
hold back, so later mutations may depend on it.

## Fix

None. Serving the page to the other process would let the holder write without its lock, which turns an
explicit error into a silent one. [Process rules](process-rules.md) lists the attempts. Keeping the epochs
after a lost write-back would break their order: the store may have erased a secret before a later `chmod`.

## Tests

`test_a_lost_lock_does_not_affect_the_mapping_of_another_process` in `tests/cluster/test_locks.py` is an
expected failure.
