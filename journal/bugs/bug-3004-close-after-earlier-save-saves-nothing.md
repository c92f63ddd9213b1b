# Bug 3004: close after earlier save saves nothing

Status: fixed.

Found by an independent tester (a model), in 0.4.0.

## Symptom

Write, `fsync`, `rename`, `close` and a crash of the mount lose the rename. A `close` after any earlier save of that descriptor
saves nothing.

## Cause

Each save stored the inode's count of changes in the handle, and a `close` saved only if the count had grown since.

## Fix

The handle keeps the count of its `open`. So each `close` after a change saves all earlier mutations of the mount. It needs no
round trip if they are saved already.

## Tests

`tests/reproducers/mount/close_after_earlier_save_saves_nothing.py`

The history of the kernel model now counts such a `close` as a save.

## Cost

A child process closes each inherited descriptor at its exit. So while a shell or build has written to a log on the mount, each child
that exits saves. For 100 `mkdir` processes of a shell with such a log, at a round trip of 30 ms, on a machine with a load of 100:

| Office | Before | After |
|---|---|---|
| With edges | 0.48 s, 0.52 s | 0.61 s, 0.58 s |
| Without edges | 0.58 s, 0.55 s | 3.96 s, 3.85 s |

100 children that change nothing took 0.3 to 0.5 s in all cases. A compiler already saved at the `close` of its output.
