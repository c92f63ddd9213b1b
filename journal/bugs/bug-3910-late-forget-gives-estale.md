# Bug 3910: a late FORGET makes `getxattr` give `ESTALE` beside a replacement on the same mount

Status: fixed. It was a remainder of [bug 3334](bug-3334-local-replacement-gives-estale.md).

Found by a run of `test.sh`, in the script of that bug.

## Symptom

One of 3,605 `getxattr` calls failed while another user replaced the file by renames. The script's `ENODATA` results are right: the initial file has no attribute, and with one, 36 rounds had none.

## Cause

A revalidation that finds another inode sends a FORGET for that inode, which the kernel still has. The daemon then invalidates the inode, and it recorded that like a recall: as a former state with unknown extended attributes.

If that FORGET followed the file's replacement, a `getxattr` that had found the file could not be shown to return its former value, so it restarted. If it had already restarted for the file's `chmod`, the program got the error.
After such a FORGET for a directory, each call that raced with its next local move restarted too.

A FORGET is late if its worker is preempted. That needs the workers per CPU, which serve a loaded machine but not an overloaded one. So more than 200 runs on an overloaded machine showed nothing.
With a preloaded library that reported a low load and delayed the reads of FORGET and GETXATTR, the script failed in the same way in 20 of 70 runs, and in none of 200 with the fix.
The original failure left no trace, so its cause is inferred from that.

## Fix

The invalidation after a FORGET records no former state, because nothing has changed: each recall and each local move records its own. It still ends the checks of that inode.

## Tests

`ClosedAncestor.ALateForgetRestartsNoCallOnAnUnlinkedFile` and `AForgetRestartsNoCallOnADirectoryThatMovesLater` in the kernel model.

## Cost

None.
