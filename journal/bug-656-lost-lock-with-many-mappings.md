# Bug 656: a lost lock beside many dirty mappings blocks the mount

Status: open.

Found by an independent tester (a model).

## Symptom

After an expiry with a lost `flock` and 2,000 dirty mappings, the mount answered no call for about two minutes.

## Cause

By the code, each write-back calls `is_mappable_after_lost_lock`, which reads every `fdinfo` of the opener on the
event loop.

## Fix

None was tried yet.

## Tests

`tests/reproducers/programs/lost_lock_with_many_mappings_blocks_mount.py` is an expected failure. It is not strict,
because the delay depends on the speed of the machine.
