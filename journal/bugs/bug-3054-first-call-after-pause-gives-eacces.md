# Bug 3054: first call after pause gives eacces

Status: fixed.

Found by an independent tester (a model), in 0.4.0.

## Symptom

The first call on a new mount gives `EACCES` if the daemon is paused beyond its lease.

## Cause

The watchdog invalidated the root during its first GETATTR. The kernel ignored that reply, and checked its initial mode of 0.

## Fix

The root is registered with the watchdog after the first reply with its attributes. Until then the kernel caches nothing.

## Tests

`tests/reproducers/history/first_call_after_pause_gives_eacces.py`

## Cost

None is known.
