# Bug 3526: the replacement of a store stops a shard whose third replica is down

Status: fixed.

Found by an independent tester (a model) in the code, and shown by a developer (a model) in the Raft simulator, not on the real programs.

## Symptom

A follower erased its store while the other follower was down. It acknowledges no entry without a store, so nothing could commit until the end of the copy.

## Cause

`permit_replacement` checked only the leader's store and other copies.

## Fix

The leader withholds the permit while a majority without that follower exists, but does not answer.

## Tests

`RaftDamage.StoreIsNotReplacedWhileTheMajorityNeedsIt` fails without the fix.

## Cost

The damaged store stays until the other replica returns or is absent.
