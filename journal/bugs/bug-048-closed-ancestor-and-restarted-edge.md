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
lease is recalled, as an open descriptor can on ext4.

## Failed attempt

A prototype rejected a restricted session's change of an object with one link, if the credential could not search one of its
ancestors on the same shard. It also rejected the write of an unmodified 0.2.0 mount, in each of four runs. That write got `EACCES`, and the
mount lost its session, which holds the locks and unsaved epochs of all its programs. The servers promise never to reject an epoch of an unmodified mount for
its permissions. A modified client can send the same messages as that mount, so no check in the replay can keep both promises.

The alternative was not built. The `chmod` would recall every restricted session's exclusive leases beneath it, on all
shards, and wait for the cut offices that hold any. No shard can list the leases beneath a directory.

## Next step

Mounts of 0.2.0 can no longer connect, which removes the reason for that failure. A new attempt must check ancestors on other shards
too, and must accept a write-back of stores that preceded the `chmod`, which an unmodified mount can send without its pins.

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
