# Bug 394: a killed rename takes effect, but not in its own kernel

Status: fixed.

Found by an independent tester (a model).

## Symptom

After a `mv` was killed while it waited for a watcher, `..` and `getcwd` were wrong on its mount, and a mount beneath
the directory was gone.

## Cause

The fix of bug 70 answered the applied RENAME with `EINTR`, after which the kernel drops the dentry.

## Fix

That request now succeeds at the signal. A rename that is killed before its commit is followed like that of another
mount.

## Tests

`tests/reproducers/programs/killed_rename_breaks_working_directory.py` passes.

## Cost

None for a call that is not killed. Not measured.
