# Bug 361: a read of holes causes ENOSPC on its own mount

Status: fixed.

Found by an independent tester (a model).

## Symptom

`fallocate` failed on an empty file system.

## Cause

A shard recalls the space that the requester's own pages hold, but its refusal overtakes their release.

## Fix

After each refusal, every call waits for the releases that have started. Only a write-back, which has its space, and a
truncation, which can use the overdraft, do not wait, because a release can depend on them.

At first a release waited for each write of its file, so a page fault beside one could not wait for it
([bug 422](bug-422-fill-waits-for-held-space.md)), and got an early `SIGBUS`. See [The space that cached pages need](../held-space.md).

## Tests

`tests/reproducers/data/read_of_holes_causes_enospc_on_own_mount.py` passes. Three of the five cases of
`test_cached_holes_release_their_space` in `tests/cluster/test_mappings_without_space.py` failed before the last fix,
and all pass with it. No wait hung in 4,000 seeds of the kernel model that all had a capacity of 512 KiB.

`tests/reproducers/data/store_beside_waiting_write_gets_early_sigbus.py` showed that `SIGBUS`, and passes now. So does
`AStoreBesideAWaitingWriteGetsTheSpaceOfCachedHoles` in `tests/kernel_model/full_file_system_test.cpp`.

## Cost

Such a call waits for the write-back of the mount's mapped pages.
