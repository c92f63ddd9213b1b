# Bug 3066: map change stops reads on full disks

Status: fixed.

Found by an independent tester (a model), in 0.4.0.

## Symptom

With full disks on all servers, a change of the cluster map and a crash of the leader stopped even reads.

## Cause

A replica whose server could not store the map never campaigned (bug 555).

## Fix

It counts as impaired instead: it hands over, and campaigns after 3 s without a leader.

## Tests

`tests/reproducers/scale/map_change_stops_reads_on_full_disks.py`.
`RaftHealth.GroupWhoseServersCannotStoreTheMapElectsALeader`.

## Cost

A shard whose disks are all full elects a leader after 3 s. It was not measured.
