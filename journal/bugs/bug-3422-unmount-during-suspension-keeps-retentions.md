# Bug 3422: an unmount during a suspension keeps deleted files for 7 days

Status: fixed.

Found by an independent tester (a model), in the fixes for 0.4.1. No release had it.

## Symptom

After `suspend` and then `umount`, the files that had been open kept their space for 7 days, even once they were deleted.

## Cause

Only a session can end a retention, and the shutdown of a suspended mount opened none.

## Fix

The shutdown opens a session if it has retentions.

## Tests

`Suspend.FreesTheFilesOfAClientThatShutsDownDuringTheSuspension`

## Cost

That unmount takes a few round trips. Without a network the daemon exits after 5 s, and the retentions expire as before.
