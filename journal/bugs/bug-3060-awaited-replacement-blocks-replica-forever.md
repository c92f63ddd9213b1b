# Bug 3060: awaited replacement blocks replica forever

Status: open.

Found by an independent tester (a model), in 0.4.0.

## Symptom

A replica that awaits its replacement deadlocks under writes, and ignores `SIGTERM`.

## Tests

`tests/reproducers/core/awaited_replacement_blocks_replica_forever.py`
