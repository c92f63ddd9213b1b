# Bug 264: an unprivileged mount reads zeros past the end

Status: partly fixed.

Found by an independent tester (a model).

## Symptom

Beside a `stat` loop, `read` and `SEEK_END` used the size from before another mount's truncation.

## Cause

The daemon could not reach the inode of an untraceable caller, and each `stat` made the kernel ignore the
reader's reply.

## Fix

It opens the file by its path when a descriptor needs a smaller size.

## Tests

`tests/reproducers/mount/unprivileged_read_returns_zeros_past_end.py` passed in 2 of 2 runs. With
`--unlinked` it is an expected failure.

## Cost

One lookup per such truncation.

## What remains

A file that has no known path.
