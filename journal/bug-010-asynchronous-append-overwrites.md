# Bug 10: an asynchronous `RWF_APPEND` overwrites a record

Status: partly fixed.

Found by an independent tester (a model).

## Symptom

`RWF_APPEND` through io_uring or `io_submit` replaced another mount's saved record.

## Cause

A WRITE carries only the descriptor's flags, and the daemon read only those of `pwritev2`.

## Fix

If the offset is an outdated size of the kernel, the daemon finds the submission with that data in the
caller's memory and follows its flag. If it finds none, or they disagree, it refreshes the size and fails
the write with `ESTALE`.

## Tests

`tests/reproducers/programs/known_asynchronous_append_overwrites.py` passed in 2 of 2 runs. Two cases of
`tests/cluster/test_page_cache_races.py` fail on 0.2.0 and pass now.

## Cost

An asynchronous write at exactly an outdated size can fail once. On kernels whose submission queues are
unreadable, that holds for every such write through io_uring. Only Linux 7.3 was run.

## What remains

`RWF_APPEND` from a caller that the daemon cannot trace still writes at the old size; an expected failure
in the same file shows it. An error would also refuse that caller's plain writes. See also [bug
317](bug-317-asynchronous-append-beside-store.md).
