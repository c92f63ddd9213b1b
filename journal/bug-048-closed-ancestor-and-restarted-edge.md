# Bug 48: writes beneath a closed ancestor, and a revoked client on a restarted edge

Status: partly fixed.

## Found by

An audit of this journal (by a model).

## Symptom

A restricted mount kept writing to a file that it held exclusively after a `chmod 700` of an ancestor. A
restarted edge served a revoked client until a server reached it.

## Cause

Only lease requests and block reads checked the ancestors. Edges kept the revocations in memory.

## Fix

The mount checks the pinned ancestors of each change, and fails it with `EACCES`. An edge stores each
revocation in its log.

## What remains

The servers do not check ancestors in a replay. A modified client can therefore write until its exclusive
lease is recalled, much as an open descriptor can on ext4. So can an unmodified one if the file has several
links. A check in the replay was not built: it spans shards and has limits on its work, and each false denial
would reject a saved epoch.

## Tests

`ReachedObject.IsNotWritableBeneathAClosedAncestorDespiteAnExclusiveLease`,
`Revocation.IsEnforcedByAnEdgeThatRestartsWithoutServers` failed on 0.2.0 and passed with the fix.
`ReachedObject.IsNotWritableByAModifiedClientBeneathAClosedAncestor` is an expected failure.

## Cost

A field in the edge log. As reads already did, writes through an open descriptor fail once an ancestor is
closed.
