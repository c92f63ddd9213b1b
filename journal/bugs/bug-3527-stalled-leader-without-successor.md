# Bug 3527: a leader with a hung disk does not hand over to an impaired replica

Status: fixed.

Found by an independent tester (a model) in the code, and shown by a developer (a model) in the Raft simulator, not on the real programs.

## Symptom

If all followers had an old repair or a damaged table block, the shard waited for the leader's disk.

## Cause

An impaired follower declines the leadership, and the leader's heartbeats prevent an election.

## Fix

A leader with a stalled disk chooses a current follower that reports such a store, if there is no other successor. An impaired store no longer makes a follower
refuse the transfer.

## Tests

`RaftDamage.LeaderWithAStalledStoreHandsOverToAnImpairedMember` fails without the fix.

## Cost

A follower that becomes impaired during a transfer now accepts it, and hands over again.
