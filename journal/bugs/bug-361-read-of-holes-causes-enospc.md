# Bug 361: a read of holes causes ENOSPC on its own mount

Status: partly fixed.

Found by an independent tester (a model).

## Symptom

`fallocate` failed on an empty file system.

## Cause

A shard recalls the space that the requester's own pages hold, but its refusal overtakes their release.

## Fix

After each refusal, every call waits for the releases that have started. The release of a write's own file passes that
write as a stalled resize. A page fault waits once, and then asks again. Three requests do not wait, because a release
can depend on them: a write-back, which has its space, a truncation, which can use the overdraft, and a fill while its
file has a resize.

## Tests

`tests/reproducers/data/read_of_holes_causes_enospc_on_own_mount.py` passes. Three of the five cases of
`test_cached_holes_release_their_space` in `tests/cluster/test_mappings_without_space.py` failed before the last fix,
and all pass with it. No wait hung in 4,000 seeds of the kernel model that all had a capacity of 512 KiB.

## Cost

Such a call waits for the write-back of the mount's mapped pages, and 1 to 2 s if its own file holds space.

## What remains

A page fault can get an early `SIGBUS` if a `write` or truncation of its file is in progress during each
of its refusals. It cannot wait then; see [bug 422](bug-422-fill-waits-for-held-space.md).

`tests/reproducers/data/store_beside_waiting_write_gets_early_sigbus.py` is the expected failure. Its write of 8 MiB runs out
of space after its first requests, so the release waits until that call counts as stalled. Writes of 1 MiB, overwrites, and
extending truncations of a file that held no space raised no `SIGBUS`.
