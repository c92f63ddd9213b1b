# Bug 202: calls by path refuse the new owner beside a local writer

Status: fixed.

Found by an independent tester (a model).

## Symptom

`chmod`, `utimensat` and an `unlink` in a sticky directory gave `EPERM` after another mount's
`chown`.

## Cause

They rely on the reply to their LOOKUP, which the kernel ignores after a concurrent write.

## Fix

The lookup of an open file confirms changed permissions with a refresh.

## Tests

`tests/reproducers/mount/path_calls_refuse_new_owner_beside_writer.py` passes.

## Cost

One refresh per change.

## Without file handles

Such a daemon could refresh the file only if the caller had it open. Since the fix of bug 81, the `chown` waits until the
daemon has opened and refreshed the file. `test_chmod_accepts_the_new_owner_if_the_daemon_cannot_open_by_handle` in
`tests/cluster/test_callers.py` was an expected failure, and passes.
