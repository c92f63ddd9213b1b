# Bug 701: a read that outlasts its session gives ENOSPC

Status: fixed.

Found by the mount simulation, with seed 6000008880.

## Symptom

On a full file system, a `read` of a file that was open with `O_RDWR` waited through a cut, and then failed with `ENOSPC`.

## Cause

Its fill had been refused space in the expired session, and did not ask again. The new session counts its overdraft as
exhausted until its first request for space.

## Fix

Such a fill requests space again if its file has lost its reservation and the overdraft is exhausted.

## Tests

That seed fails without the fix, and is in `MountSimulationRegression`. A script did not show the error on a real kernel,
probably because the kernel repeats a failed read-ahead.

## Cost

One more request for space by that read.
