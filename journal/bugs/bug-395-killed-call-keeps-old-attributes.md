# Bug 395: after a killed append or `chown`, its own kernel keeps the old size or owner

Status: fixed.

Found by an independent tester (a model).

## Symptom

`sendfile` stopped at the old end, and `fchmod` refused the new owner, only on the mount of the killed caller.

## Cause

The mutation was applied, but the kernel received `EINTR`. No update goes to the writer.

## Fix

The cancellation of an applied mutation starts an update of the mount's own kernel, which follows the commit.

## Tests

`tests/reproducers/programs/killed_call_leaves_own_kernel_outdated.py` passes.

## Cost

One update of the mount's own kernel after each killed call. Not measured.
