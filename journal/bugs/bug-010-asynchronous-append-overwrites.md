# Bug 10: an asynchronous `RWF_APPEND` overwrites a record

Status: fixed.

Found by an independent tester (a model).

## Symptom

`RWF_APPEND` through io_uring or `io_submit` replaced another mount's saved record.

## Cause

A WRITE carries only the descriptor's flags, and the daemon read only those of `pwritev2`.

## Fix

If the offset is an outdated size of the kernel, the daemon finds the submission with that data in the
caller's memory and follows its flag. If it finds none, or they disagree, or it cannot trace the caller,
it refreshes the size and fails the write with `ESTALE`. A returned append of another mount has updated
the kernel's size, so only concurrent calls are affected.

## Tests

`tests/reproducers/programs/known_asynchronous_append_overwrites.py` passed in 2 of 2 runs. Two cases of
`tests/cluster/test_page_cache_races.py` fail on 0.2.0 and pass now.

`test_append_flag_of_a_hidden_caller_overwrites_nothing` covers the untraceable caller.

## Cost

An asynchronous write at exactly an outdated size can fail once. On kernels whose submission queues are
unreadable, that holds for every such write through io_uring. Only Linux 7.3 was run.

A plain write of an untraceable caller gets the same `ESTALE`, for example if two mounts truncate and
write one file at once. `fuse_write_flags` gives both kinds the same request.
