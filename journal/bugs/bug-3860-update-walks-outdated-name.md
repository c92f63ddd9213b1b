# Bug 3860: `getcwd` keeps the old path after two racing renames

Status: fixed.

Found by an independent tester (a model). Release 0.4.0 has it too.

## Symptom

A process works in `a`, and renames `a/child` to `b/child`. Meanwhile another mount renames `a` over the empty `b/a`. After both calls had returned, `getcwd` gave the old path for good in 9 of 12 rounds.

## Cause

A trace of the daemon showed it. The local `rename` held the lock of `b`, so the recall could not expire the name `b/a`, and fenced that directory instead. The daemon's own walks pass each fence.
So the update's walk used the outdated dentry and found the replaced directory, and the update ended. An outdated absent name had the same effect.

## Fix

After a walk that does not find its directory, the update expires each name of that path for which the kernel may have another child. It then walks once more.
That expiry waits for the lock as a lookup would, and the same timeouts answer the update early.

## Tests

`WatchingMounts.AMoveReachesAKernelWithAnOutdatedAbsentTarget`, `AMoveReachesAKernelWithAnOutdatedReplacedTarget` and
`tests/reproducers/history/getcwd_returns_old_path_after_racing_renames.py` fail without the fix.

## Cost

In that race the other mount's `rename` now waits for the local call, for up to 2 s. After that, the limits of bugs 392 and 504 apply. A walk that fails for another reason is made twice.
