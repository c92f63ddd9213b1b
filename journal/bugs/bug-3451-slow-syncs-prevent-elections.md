# Bug 3451: no election ends while every sync takes over 4 s

Status: fixed.

Suspected by an independent tester (a model), in 0.4.0. A developer (a model) showed it on simulated replicas.

## Symptom

With syncs of 5 s on all replicas, the shard had no leader after ten minutes. With 3 s it had one.

## Cause

An election takes the candidate's sync and then a voter's. The election timeout grew only to 5 to 7.5 s.

## Fix

It grows to 20 to 30 s, which covers every disk that does not count as stalled.

## Tests

`RaftElection.SyncsThatOutlastEveryElectionTimeoutStillElectLeader`

## Cost

After more than five terms in a row without a stable leader, each further election starts later.
