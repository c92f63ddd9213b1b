# Bug 314: an unlink beneath large ACLs denies a reader

Status: partly fixed.

## Found by

An independent tester (a model).

## Symptom

After an unlink, a restricted mount got `EACCES` from an open, world-readable file.

## Cause

The fix of bug 44 recorded every ancestor with an ACL, and admits only the owner beyond 2 KiB.

## Fix

An ancestor whose ACL denies nobody is not recorded, and neither is one above a tighter one with the same owner.
The limit was 128 KiB. It is 1 MiB, or 16 ACLs of the maximum size, since orphans share these records (bug 721).

## What remains

Closed ancestors with over about 130,000 entries in distinct ACLs still leave an orphan only to its owner. Each
unlink sends them, so they must have a bound, and a reference to the directory would follow a later loosening.
`OrphanBeneathLargeAcls.IsReadableBeneathSeventeen` is an expected failure.

## Tests

The script `unlink_beneath_large_acls_denies_reader.py` in `tests/reproducers/` showed it for the tester, and
passed in one run with the fix. `ReachedObject.IsReadableAfterItsUnlinkBeneathALargeAclThatAdmitsItsGroup` failed with 300
entries before the limit was raised, and passes with 8,000.

## Cost

Each unlink beneath such ACLs sends them to the servers.
