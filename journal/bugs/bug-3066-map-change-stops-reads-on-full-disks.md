# Bug 3066: map change stops reads on full disks

Status: open.

Found by an independent tester (a model), in 0.4.0.

## Symptom

With full disks, a change of the cluster map and a leader's crash stop reads.

## Tests

`tests/reproducers/scale/map_change_stops_reads_on_full_disks.py`
