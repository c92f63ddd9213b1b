# Bug 3447: a blocked write into a hole delays each `ENOSPC` of another mount by 12 s

Status: open.

A developer (a model) reproduced this remainder of bug 1070.

## Symptom

A write through `O_RDWR` into a sparse file sleeps on its buffer, which is a mapping of a paused mount. On a full file system, each refused write of another mount takes 12.0 s instead of 0.2 s.

## Cause

The write keeps the space of its range, and the shard waits for the timeout of its recall. By the code, a second file with a stalled write of unknown range has the same effect.

## Options

None was tried. Giving up that space could refuse the write after its copy, which is [bug 651](bug-651-refused-write-overwrites-saved-data.md). The mount could instead answer the recall without that space.

## Tests

`tests/reproducers/programs/blocked_write_into_hole_delays_enospc.py`
