# Bug 23: `close` skips the save of a read-only descriptor

Status: fixed.

Found by an independent tester (a model).

## Symptom

After `O_RDONLY` with `O_TRUNC`, or a change or link with `AT_EMPTY_PATH`, `close` returned without a
save.

## Cause

Read-only handles had `FOPEN_NOFLUSH`, and the restart that should have replaced such a handle could be
used up. An `O_PATH` descriptor sends no request at all.

## Fix

Every handle gets FLUSH, and open delegations are removed. A call with `AT_EMPTY_PATH` saves before it
returns, if the daemon can trace its caller.

## Tests

`tests/reproducers/mount/truncating_open_is_not_saved.py` passed in 1 of 1 runs. Four cases of
`tests/cluster/test_saving_close.py` fail on 0.2.0 and pass now.

## Cost

Each read-only `close` takes a request and the lock of the inode, and each `open` the lock of the
handlers. Each change of a file's attributes and each link reads `/proc` once. All are on a build's path.
