# Bug 656: a lost lock beside many descriptors blocks the mount

Status: open.

Found by an independent tester (a model).

## Symptom

After an expiry with a lost `flock` and 2,000 dirty mappings, the mount had answered no call after 55 s. The
watchdog also started a process for each dirty file. Beside a lost lock, the writes of a process with 15,000
descriptors made the next session expire, at a lease of 3 s.

## Cause

By the code, each mutation or write-back then reads every `fdinfo` of its process on the event loop.

## Fix

None was tried yet.

## Tests

`tests/reproducers/programs/lost_lock_scan_expires_next_session.py` is an expected failure. It is not strict,
because the delay depends on the speed of the machine.
