# Bug 264: an unprivileged mount reads zeros past the end

Status: fixed.

Found by an independent tester (a model).

## Symptom

Beside a `stat` loop, `read` and `SEEK_END` used the size from before another mount's truncation.

## Cause

The daemon could not reach the inode of an untraceable caller, and each `stat` made the kernel ignore the
reader's reply.

## Fix

The daemon looks up a temporary name in a private directory, which it answers with that inode for its own
threads only. That gives it a descriptor of any open file.

## Tests

`tests/reproducers/mount/unprivileged_read_returns_zeros_past_end.py` passes, also with `--unlinked`,
which was an expected failure.

## Cost

Two lookups per such truncation.

If that lookup fails, the caller applies the size or fails; see [bug 24](bug-024-shrink-then-growth.md).
