# Bug 48: writes beneath a closed ancestor, and a revoked client on a restarted edge

Status: fixed for objects with one link. Files with several links are a limit.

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

The coordinator now checks the ancestors of each restricted batch (`AncestorCheck`), on all shards. It rejects the batch if the credential may not
search one, or if another session holds its access key exclusively. It caches the verified directories until the session releases one of them.
An earlier prototype of this check rejected the writes of 0.2.0 mounts. So it applies to sessions of 0.4.0, which are the only ones after `finalize-upgrade`.

An unmodified mount could write back mapped pages after the closing in four ways. The check would have ended its session, so each is closed:

| Way | Now |
|---|---|
| The pin had been lowered to a shared lease, whose recall flushed nothing | The release follows the last write-back without a pin |
| The ancestor was evicted, so its recall did not find the file | A file with an evicted ancestor counts as beneath every directory |
| A further file was reserved during the write-back | The write-back is repeated |
| The mount removed the only link that it could reach | The removal waits for the write-back |

## The limit

The check omits a file with several links. An unmodified mount changes such a file without a lease on any path, if its shard has just confirmed one:
a lease could wait for a cut office. The closing then recalls nothing from it, so its batch can follow the closing, and equals that of a modified client.

No lease protocol can exclude a modified client from a file that it may read and write anyway. The recall of the ancestor announces the closing, and
the client can first `link` the file into a directory of its own.

## Tests

`ReachedObject.IsNotWritableBeneathAClosedAncestorDespiteAnExclusiveLease`,
`Revocation.IsEnforcedByAnEdgeThatRestartsWithoutServers` failed on 0.2.0 and passed with the fix.
`ReachedObject.IsWritableOnlyWhileOneOfItsLinksIsReachable` and `test_a_store_below_a_closed_ancestor_faults`
cover links and mappings.
`ReachedObject.IsNotWritableByAModifiedClientBeneathAClosedAncestor` covers the servers, and `StoreBeforeClosing.*` the four ways.

## Cost

A field in the edge log. As reads already did, writes through an open descriptor fail once an ancestor is
closed. A restricted mount reloads its mapped pages after each recall of a directory, and needs a round trip for each
change of a file whose first link it cannot reach. A restricted batch in unverified directories takes a datacenter round trip for each
change of shard on their paths.

## Test of what remains

`ReachedObject.IsNotWritableByAModifiedClientBeneathTheClosedAncestorOfAllItsLinks` is an expected failure.
