# Bug 314: an unlink beneath large ACLs denies a reader

Status: partly fixed.

## Found by

An independent tester (a model).

## Symptom

After an unlink, a restricted mount got `EACCES` from an open, world-readable file.

## Cause

The fix of bug 44 recorded every ancestor with an ACL, and admits only the owner beyond 2 KiB.

## Fix

An ancestor whose ACL denies nobody is not recorded.

## What remains

Closed ancestors with over about 250 ACL entries in total still leave an orphan only to its owner.
`ReachedObject.IsReadableAfterItsUnlinkBeneathALargeAclThatAdmitsItsGroup` is an expected failure.

## Tests

The script `unlink_beneath_large_acls_denies_reader.py` in `tests/reproducers/` showed it for the tester, and
passed in one run with the fix.

## Cost

None.
