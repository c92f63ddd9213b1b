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

On a restricted mount, the recall of a directory also writes back and drops the mapped pages, so the next store
faults and is checked. If the first link of a file is out of reach, its shard checks the others for each change.

## What remains

The servers do not check ancestors in a replay. A modified client can therefore write until its exclusive
lease is recalled, as an open descriptor can on ext4. A check in the replay was not built, because it would
reject saved epochs of unmodified mounts: a write through a second link and a write-back hold no pin, so they can
arrive after a `chmod` that they preceded. The `chmod` would have to recall every restricted session's exclusive
leases beneath it, on all shards, and wait for cut offices that hold any. Unmodified mounts before 0.3.0 also write beneath a
closed ancestor, and their epochs must not be rejected, so a modified client could evade any check by posing as one.

## Tests

`ReachedObject.IsNotWritableBeneathAClosedAncestorDespiteAnExclusiveLease`,
`Revocation.IsEnforcedByAnEdgeThatRestartsWithoutServers` failed on 0.2.0 and passed with the fix.
`ReachedObject.IsWritableOnlyWhileOneOfItsLinksIsReachable` and `test_a_store_below_a_closed_ancestor_faults`
cover links and mappings.
`ReachedObject.IsNotWritableByAModifiedClientBeneathAClosedAncestor` is an expected failure.

## Cost

A field in the edge log. As reads already did, writes through an open descriptor fail once an ancestor is
closed. A restricted mount reloads its mapped pages after each recall of a directory, and needs a round trip for each
change of a file whose first link it cannot reach.
