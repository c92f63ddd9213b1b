# Bug 3425: a call gives `EACCES` in the first milliseconds of a mount

Status: fixed.

Found by a developer (a model), after the fix of bug 3019. No release had it.

## Symptom

A `stat` by another user than root failed with `EACCES` in 27 of 40 runs, if it raced with the start of the mount.

## Cause

The daemon opens the root to reach its files without a name, for the unmount hook and for the sync relay. That GETATTR waits for no lease: an invalidation makes the kernel ignore its reply.
The kernel then also ignored the reply to a concurrent first GETATTR, and checked the initial mode of 0, as in bug 3054.

## Fix

Other GETATTRs of the root wait until those files are open. The daemon then calls `statx` on the root, which gives the kernel its mode, and resumes them. Without such a caller, a new mount still takes no lease.

## Tests

`tests/reproducers/mount/first_call_beside_start_gives_eacces.py`, also with `--relay`.

## Cost

Such a call waits for a few milliseconds.
