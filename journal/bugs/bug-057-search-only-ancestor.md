# Bug 57: false EACCES beneath a search-only directory

Status: fixed.

## Found by

An independent tester (a model).

## Symptom

A restricted mount got `EACCES` in its home beneath a 0711 directory, after an expiry or with `subdir`.

## Cause

The only proof of a lookup there is a current lease, and nothing repeated the lookups.

## Fix

A restricted client remembers the entry through which it reached each referenced object and its ancestors.
After a denial it leases the missing keys of that path from the top, and then repeats its request. A `subdir`
mount references its ancestors.

## Tests

`ReachedObject.StaysUsableBeneathSearchOnlyDirectoriesInANewSession` failed on 0.2.0 and passed with the fix.
`tests/reproducers/permissions/search_only_ancestor_after_new_session.py` and
`tests/reproducers/permissions/subdir_mount_loses_search_only_path.py` showed the bug on 0.2.0 for the tester,
and passed in one run with the fix.

## Cost

On a restricted mount, one map insertion per lookup, listed entry and creation, which is on the path of a
build, and about 40 bytes per inode that the kernel knows.
