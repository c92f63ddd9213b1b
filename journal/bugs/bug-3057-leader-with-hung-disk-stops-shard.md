# Bug 3057: leader with hung disk stops shard

Status: open.

Found by an independent tester (a model), in 0.4.0.

## Symptom

A leader whose disk hangs never hands over, and its shard stops, with one replica per server or a large cache.

## Tests

`tests/reproducers/core/leader_with_hung_disk_stops_shard.py`
