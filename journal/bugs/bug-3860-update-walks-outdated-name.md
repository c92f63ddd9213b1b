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

## Corrections of the script

Under load it failed in three ways. `ENOENT` was [bug 3985](bug-3985-failed-revalidation-unhashes-moved-directory.md). Its `chdir` could follow the other mount's `rename`, and now precedes it.

Once, the old path was right again after 3 s. In about two of three rounds both renames succeed and block each other's updates, which is limit 504: the daemon's lookup then ends only after the local call has returned.
In a round whose local `rename` succeeds after 0.4 s or more, the script now waits up to 3 s for the old path to change. Any other result, and the old path in any other round, still fails at once.
A reviewer (a model) judged that weaker, because the limit had not named the time after both calls. So the former check remains as `--immediate`, an expected failure of bug 504.
