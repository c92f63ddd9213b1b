# Bug 1: a stat beside futimens destroys saved files

Status: fixed.

## Found by

An independent tester (a model).

## Symptom

One mount called `fstat` and `futimens` on a directory at once. The servers then rejected the epochs of its
writer, and over 40 saved files vanished.

## Cause

The writer answered the first recall with a barrier, and kept the status and all names. The release of the
second recall overtook that. The status was no longer exclusive when the barrier arrived, so the shard lowered
the names, which the client still used.

## Fix

The shard retains what a release names as kept, whatever the current mode. Each release now lowers the same
keys on both sides, so their order does not matter. Only passing the barrier still needs the exclusive status.
The fix is on the servers, so it covers old mounts.

## Tests

`StatusRead.TheHolderKeepsTheNamesIfALaterReleaseOvertakesItsBarrier` failed on 0.2.0 and passed with the fix.
`tests/reproducers/faults/stat_beside_touch_destroys_saved_files.py` showed the bug on 0.2.0 for the tester,
and passed in one run with the fix.

## Cost

None.
