# Bug 3323: `F_OFD_GETLK` with `F_UNLCK` never finds the descriptor's own lock

Status: fixed.

Found by an independent tester (a model), in 0.4.0.

## The tester's report

- Script: `query_of_own_ofd_lock_finds_nothing.py`. Promises: "calls behave as on ext4", "locks across mounts". Since Linux 6.6 that query returns the caller's own lock.
- Cause (read): `handle_getlk` (src/fuse/handlers/lock_handlers.cpp) tests `LOCK_MODE_NONE` for conflicts with other owners.
- Fix: for `F_UNLCK`, return the first overlapping lock of the same owner.

## Cause

The query was tested for conflicts with other owners, like any other.

## Fix

It returns the first overlapping lock of the same owner.

## Tests

`tests/reproducers/history/query_of_own_ofd_lock_finds_nothing.py`

## Cost

None.
