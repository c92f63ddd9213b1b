# Bug 355: a read waits for a cut office that has only changed the root directory

Status: unreachable.

Found by an independent tester (a model).

## Symptom

A read of an open file that a third mount had extended waited until the cut office returned.

## Cause

The refresh of the size calls `open_by_handle_at`, which accepts no `O_PATH` descriptor as its base. Opening the mount point
for that sent a GETATTR, which needed the lease on the root.

## Fix

The requests of that open are answered without a lease. An invalidation first makes the kernel ignore the attributes.

## What remains

A daemon without root looks up a temporary name in the root directory to apply a smaller size or a new owner, and that
still needs the lease. Each lookup times out after 1 s, so the read of a shrunk file gets `ESTALE` after 10 s.

## Tests

`tests/reproducers/mount/read_waits_for_cut_writer_of_root.py` passes.
`unprivileged_shrink_waits_for_cut_writer_of_root.py` is the expected failure. It heals the cut before it stops the daemons,
which would otherwise hang as in bug 117.

## Cost

None.

## Resolution

What remained needs a hidden caller or a daemon without root. Both are [refused](../root-only-daemon.md), and
`tests/cluster/test_refused_callers.py` replaces the tests that used them.
