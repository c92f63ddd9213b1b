# Bug 3440: a read that finds a damaged block waits for compactions without a bound

Status: fixed. No release has it.

Found by a reviewer (a model), who read the code. A developer (a model) confirmed it.

## Symptom

The shard's thread blocks until the running compactions have ended. One that moves blob files, or waits for disk space, can take minutes.

## Cause

A block is masked only while no compaction runs. `PauseBackgroundWork` also waited for queued jobs and flushes, with the mutex of `DamagedFiles` held. RocksDB cannot cancel an automatic compaction.

## Fix

The wait covers only running compactions, and holds no mutex. After 5 s a read of the current state records the table and restarts the server, which opens the store without compactions. Reads of snapshots and the verification of files keep waiting.

## Tests

`StoreDamage.ReadOfADamagedBlockDoesNotWaitForALongCompaction`

## Cost

A restart of the server in that case.
