# Bug 314: an unlink beneath large ACLs denies a reader

Status: fixed for a user or group that all those ancestors admit. The rest is a limit.

## Found by

An independent tester (a model).

## Symptom

After an unlink, a restricted mount got `EACCES` from an open, world-readable file.

## Cause

The fix of bug 44 recorded every ancestor with an ACL, and admits only the owner beyond 2 KiB.

## Fix

An ancestor whose ACL denies nobody is not recorded, and neither is one above a tighter one with the same owner.
The limit was 128 KiB. It is 1 MiB, or 16 ACLs of the maximum size, since orphans share these records (bug 721).

Beyond that limit the lowest ancestors are still recorded exactly. One ACL replaces the others. It admits the owner, and up to 8,000
users and groups that all of them admit. `OrphanBeneathLargeAcls.IsReadableBeneathSeventeen` was an expected failure.

## The limit

A credential is still denied if it passes those further ancestors only through different ids.

No bounded record can be exact. Take n ancestors that each admit 8,000 other users. The credentials that pass are those with a user from each set, so
the answers determine all n sets, and a record needs a size proportional to n. The ancestors can be changed or removed right after the unlink, so
the record must be a copy. It cannot be charged, because a deletion never fails for lack of space, and so it must have a bound.

A limit of 4 KiB for an ACL, as on ext4, was considered and not built. It would only move the case to 256 ancestors, and would refuse ACLs that 0.4.0 accepts.

## Tests

The script `unlink_beneath_large_acls_denies_reader.py` in `tests/reproducers/` showed it for the tester, and
passed in one run with the fix. `ReachedObject.IsReadableAfterItsUnlinkBeneathALargeAclThatAdmitsItsGroup` failed with 300
entries before the limit was raised, and passes with 8,000.

## Cost

Each unlink beneath such ACLs sends them to the servers.

## Test of what remains

`OrphanBeneathLargeAcls.IsReadableIfSummarizedAncestorsAdmitDifferentIds` is an expected failure.
