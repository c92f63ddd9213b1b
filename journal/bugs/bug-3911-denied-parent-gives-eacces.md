# Bug 3911: on a restricted mount, a call in a directory that is exchanged out of reach gives a false `EACCES`

Status: fixed. It was a remainder of [bug 3407](bug-3407-exchange-out-of-reach-gives-eacces.md).

Found by an independent tester (a model), in 0.4.0.

## Symptom

`stat`, `mkdir`, `rmdir` and `unlink` failed in 16 of 64 exchanges, although their parent's path named a permitted directory before and after each.

## Cause

The kernel had found the old directory. The servers denied its lease, and lookups and changes of entries returned that error before they checked the path.

## Fix

If the servers deny a parent whose path was recalled recently, the call restarts once. So does the permission check of that parent in a change of entries.

The kernel restarts no call for two kinds of LOOKUP. A revalidation is refused, so that a new LOOKUP follows. That of a new name gets `ENOENT` without a timeout, and the next request restarts the call or is denied.
The kernel never restarts `bind`, which still gets `EACCES` in this race. So does the revalidation of a directory, since [bug 3991](bug-3991-refused-revalidation-unhashes-working-directory.md).

## Tests

`tests/reproducers/permissions/name_in_directory_moved_out_of_reach_gives_eacces.py`

## Cost

A call that is rightly denied can walk its path twice.
