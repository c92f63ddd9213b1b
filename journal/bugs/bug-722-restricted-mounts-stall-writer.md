# Bug 722: restricted mounts delay another mount's small write by 5 s

Status: fixed.

Found by an independent tester (a model).

## Symptom

Mounts of one office overwrote parts of files that two restricted mounts were reading and writing. One write took 5 to 6 s
instead of 0.2 s. Its result was correct.

## Cause

Only a put or a closed connection ended a claim on a value of the office cache before its expiry after 5 s. After a recall, the
claimant's reply has no such value. A restricted claimant's request can also wait for a recall of the mount that waits for the claim.
The unit tests show that either case causes the delay. Their shares in the reproducer were not measured.

## Fix

A mount releases its claims after the puts of each reply, with `released_keys`, which an older edge ignores. A mount that holds
a file exclusively neither claims its values nor waits for a claim on them, because no other mount can download them.

## Tests

`tests/reproducers/core/restricted_mounts_stall_writer.py`: the slowest write took 5.89 s in a run without the fix, and 0.46 s in 8 runs
with it. Each part of the fix has a `ClaimedOfficeValue` test, and both fail without the fix.

## Cost

One more request to an edge for each lookup that misses values.
