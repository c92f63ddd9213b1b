# Bug 4: an unmount after a discarded store destroys saved epochs

Status: fixed.

## Found by

An independent tester (a model).

## Symptom

After one discarded store to a mapping, `umount` or `SIGTERM` lost every saved epoch that only the edges held.

## Cause

The flush of the shutdown failed with the error of the discard before it uploaded anything. The client then
closed its session, which erased the edge logs.

## Fix

A flush first waits for the commit and then reports the discard. If it is abandoned, the session stays open
and is recovered. The servers also recover a closed session (bug 2), which covers old mounts.

## Tests

`SessionEnd.AShutdownAfterADiscardedStoreUploadsTheSavedEpochs` failed on 0.2.0 and passed with the fix.
`tests/reproducers/sharing/unmount_on_full_file_system_drops_saved_writes.py` and
`tests/reproducers/sharing/unmount_after_lost_store_drops_saved_files.py` showed the bug on 0.2.0 for the
tester, and passed in one run with the fix.

## Cost

Such a flush waits for the servers before it fails.
