# Bug 361: a read of holes causes ENOSPC on its own mount

Status: partly fixed.

Found by an independent tester (a model).

## Symptom

`fallocate` failed on an empty file system.

## Cause

By the tester's reading, the shard's refusal overtakes the release of the mount's own reserved pages.

## Fix

After its first refusal, an operation waits until the mount has released the space of its pages.

## Tests

`tests/reproducers/data/read_of_holes_causes_enospc_on_own_mount.py` failed before and passed after, in
one run each. It also passes with `--write`.

## Cost

Such a call waits for the write-back of the mount's mapped pages.

## What remains

A call on a file that has reserved pages itself; see [bug 422](bug-422-fill-waits-for-held-space.md).
