# Bug 3991: a denied `mkdir` of an existing directory makes `getcwd` fail in it

Status: fixed. It was a regression of the fix of [bug 3911](bug-3911-denied-parent-gives-eacces.md), and no release has it.

Found by an independent tester (a model).

## Symptom

On a restricted mount, a process repeats `mkdir sub` while another works in `sub`. Another mount makes their parent unreachable, and restores it. `getcwd` then gave `ENOENT` for good, in 6 of 12 rounds.

## Cause

The daemon refused the revalidation of `sub`, so that the call could restart. The kernel then unhashed that dentry.

## Fix

The revalidation of a directory gets `EACCES` again.

## Tests

`tests/reproducers/permissions/denied_mkdir_breaks_getcwd.py --move` failed in 3 of 3 runs before, and passed 51 afterwards. No tester has tried this fix.

## Cost

For an existing subdirectory, the false `EACCES` of bug 3911 remains.
