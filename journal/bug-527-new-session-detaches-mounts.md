# Bug 527: a new session detaches a mount beneath a rotated directory

Status: partly fixed.

Found by an independent tester (a model).

## Symptom

During an expired session, another mount renamed `current` to `previous`, and `next` to `current`. The daemon then
unmounted a tmpfs beneath the old `current`.

## Cause

The fix of bug 398 looked up a path through the new `current`, and that of bug 399 protected only the last name of a path.

## Fix

The daemon moves the outdated dentry of the highest affected name to a temporary name.

## What remains

A path with two such names can still lose the mounts beneath the lower one. No test shows this case.

## Tests

`tests/reproducers/mount/new_session_detaches_mounts_after_rotation.py` passes.
