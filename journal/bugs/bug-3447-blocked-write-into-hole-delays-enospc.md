# Bug 3447: a blocked write into a hole delays each `ENOSPC` of another mount by 12 s

Status: fixed.

A developer (a model) reproduced this remainder of bug 1070.

## Symptom

A write through `O_RDWR` into a sparse file sleeps on its buffer, which is a mapping of a paused mount. On a full file system, each refused write of another mount takes 12.0 s instead of 0.2 s.

## Cause

The write keeps the space of its range, and the shard waits for the timeout of its recall. By the code, a second file with a stalled write of unknown range has the same effect.

## Fix

If a release has probed the write as stalled, the mount confirms its flush with `keeps_grant`. That recall then no longer waits for its grant. An older shard ignores the field, and waits as before.

Giving up that space could refuse the write after its copy, which is [bug 651](bug-651-refused-write-overwrites-saved-data.md).

## Tests

`tests/reproducers/programs/blocked_write_into_hole_delays_enospc.py`

## Cost

Each recall still waits about 1 s for the probe. The space of the stalled write counts as used, so another mount can get `ENOSPC` although that write later fails.
