# Bug 3987: a `rename` that loses its source makes `getcwd` fail in its target

Status: fixed.

Found by an independent tester (a model). Release 0.4.0 has it too.

## Symptom

A process works in `mine`, and renames `queue/job` to it while another mount moves that source away. The call rightly gave `ENOENT`. So did `getcwd` afterwards, for good, in 49 of 200 rounds.

## Cause

After `ENOENT`, `fuse_rename_common` invalidates the dentries of both names. The daemon avoided that only if the target's parent had been removed, and the kernel model lacked that step.

## Fix

If one of the two names still belongs to the directory of its dentry, the call restarts, and then fails in a lookup. If its restart is used up, the daemon hashes the dentry again after the reply,
as for [bug 3985](bug-3985-failed-revalidation-unhashes-moved-directory.md). `getcwd` can then fail for a moment.

## Tests

`WatchingMounts.ARenameThatLosesItsSourceLeavesItsTargetHashed` fails without the fix. With it, the tester's script passed 300 rounds.

## Cost

Such a call uses its one restart, so a second race gives `ESTALE` (limit 72). Renames of files are unchanged.
