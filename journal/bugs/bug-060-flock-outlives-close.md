# Bug 60: a `flock` outlives its last `close`

Status: fixed.

Found by an independent tester (a model).

## Symptom

A non-blocking lock was refused just after the holder's `close`.

## Cause

Only RELEASE unlocks, and the kernel sends it after the handle's last read-ahead.

## Fix

The FLUSH of a file with a `flock` fails that handle's read-ahead, and waits for its single-page fills.

## Tests

`tests/reproducers/sharing/flock_outlives_close.py` passed in 2 of 2 runs.

## Cost

Such a `close` waits twice for the daemon's queues.

## Failed attempts

The first version waited for other handles too: bug 326.
