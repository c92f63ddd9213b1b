# Bug 3986: `..` leads to the former parent after two racing renames

Status: fixed. It was a remainder of [bug 3035](bug-3035-parent-path-deletes-file-in-old-parent.md).

Found by an independent tester (a model), in a record of racing calls. Release 0.4.0 has it too.

## Symptom

A process works in `b`. Another mount exchanges `b` and `a/a`, while this one renames `a` to `b`. For 10 to 80 ms after both calls had returned, `../file` opened the former parent's file, in 33 of 40 rounds.

## Cause

A trace of the daemon showed it. The update's walk of `a/a` recorded the new parent, but the local `rename` held the lock that the kernel needs to move the dentry. That walk then failed, because `a` had become `b`.
The recorded parent was thus right, and only marked as unknown, so no path walk waited for the update's next walk. Nor did one wait between a reply to that walk and the move of the dentry.

## Fix

A directory counts as misplaced from the start of a walk to another parent until a walk has found it or the update has ended. It also does while its parent is unknown and an update runs.

## Tests

`WatchingMounts.APathWalkAfterRacingRenamesFindsTheNewParent` fails without the fix. With it, the tester's script passed 40 rounds.

## Cost

A path walk from that directory waits for the rest of the update. Each such update invalidates the directory's attributes once more.
