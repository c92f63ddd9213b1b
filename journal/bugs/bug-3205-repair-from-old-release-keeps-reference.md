# Bug 3205: a store stays a reference after a repair from a store that may be wrong

Status: fixed. No release has it.

Found by a reviewer (a model), in the fix of bug 3200.

## Symptom

During an upgrade, a replica could fetch its damaged keys from a server of 0.4.0 that had dropped some of them. It then counted as never copied, so it could replace other
stores, and `fsck` blamed the intact one.

## Cause

A server of 0.4.0 does not say that it has repaired its store, and a repair did not change the origin.

## Fix

A reply names the origin of its store. One without an origin counts only if no other peer can have a copy. Before a store uses keys from one that is no reference,
it writes the file `COPIED`, and is no reference either.

## Cost

During an upgrade, a repair from a server of 0.4.0 also waits for the replicas that are down and not absent.

## Tests

`RaftDamage.StoreIsNoReferenceAfterARepairFromAnOlderRelease`, `StorageDirectoryTest.OriginStaysForgotten`
