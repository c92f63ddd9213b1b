# Bug 109: one lookup that waits for a cut office blocks its sibling trees

Status: partly fixed.

## Found by

An independent tester (a model).

## Symptom

While one `stat` waited for a cut office, a `mkdir` in the same directory and a read in a sibling tree blocked
too.

## Cause

`lookup_slow` holds the directory's lock in shared mode during the LOOKUP (`fs/namei.c`). The `mkdir` queues
for it, and later lookups queue behind the `mkdir`.

## Fix

After 2 s, the LOOKUP of a `stat` fails with `ESTALE`. The kernel restarts the call, which then waits in the
permission check of the directory, without the lock.

## What remains

Any other call, and a `stat` that the daemon cannot inspect or has just restarted, still holds the lock. Only
a reply releases it, and a reply needs attributes that are unknown. `do_filp_open` restarts an `open` once,
where `vfs_statx` allows three restarts. Spending that one would let a later moved directory fail the call
with `ESTALE`, and a wrong answer is worse than a wait.

## Tests

`tests/reproducers/sharing/blocked_lookup_blocks_sibling_trees.py` was an expected failure, and passes.
`tests/cluster/test_blocked_lookups.py` has an expected failure for `open`.

## Cost

One timer for each lookup that waits.
