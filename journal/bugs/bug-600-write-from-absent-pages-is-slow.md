# Bug 600: a write from untouched memory takes a commit per page

Status: fixed.

Found by a reviewer (a model) of changed tests.

## Symptom

A cached write of 3 MiB to a file that another mount had open took 68 s at a round trip of 10 ms.

## Cause

Recent kernels fault in the buffer only after a copy of no bytes. If it is unaligned, each absent page ends a
WRITE, and each extension waits for its commit and the watchers.

## Fix

At the second such part, the daemon reads one byte of each page of the buffer in the background. For an asynchronous
write it reads the buffer of each submission that may include the offset. A completed submission then only costs a read.

## Tests

`test_write_from_absent_pages_waits_for_watchers_a_few_times`. The 3 MiB write of
`tests/cluster/test_watches.py` uses untouched memory again.

## Cost

None for a write that does not wait.
