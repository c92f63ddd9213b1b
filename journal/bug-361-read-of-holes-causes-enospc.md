# Bug 361: a read of holes causes ENOSPC on its own mount

Status: open.

Found by an independent tester (a model).

## Symptom

`fallocate` failed on an empty file system.

## Cause

By the tester's reading, the shard's refusal overtakes the release of the mount's own reserved pages.

## Tests

`tests/reproducers/data/read_of_holes_causes_enospc_on_own_mount.py`
