# Bug 3060: awaited replacement blocks replica forever

Status: fixed.

Found by an independent tester (a model), in 0.4.0.

## Symptom

A replica that awaits its replacement deadlocks under writes, and ignores `SIGTERM`.

## Cause

`wait_for_compactions` waited for a pending compaction, which RocksDB also reports while compactions are disabled.

## Fix

It waits only while compactions may run, and checks that at each poll.

## Tests

`tests/reproducers/core/awaited_replacement_blocks_replica_forever.py`,
`StoreDamage.WriteDoesNotWaitForStoppedCompactions`

## Cost

None is known.
