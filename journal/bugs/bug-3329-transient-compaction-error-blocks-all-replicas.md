# Bug 3329: a compaction's read error that has ended leaves all replicas waiting for a replacement

Status: fixed. No release has it.

Found by an independent tester (a model), in the fix of bug 3061.

## Symptom

One compaction on each replica reads a wrong bit once. The shard stays `damaged`, and is never compacted again.

## Cause

An inspection that found nothing after a failed compaction required a replacement at once, so that the restart could not repeat the failure.

## Fix

The file `RETRIED` names the table, and the next process repeats the compaction. Only a second such failure of the same table requires a replacement.

## Tests

`StoreDamage.CompactionWhoseReadErrorHasEndedIsRepeatedOnce`. `tests/reproducers/core/transient_compaction_error_blocks_all_replicas.py` covers the restart of a shard. A limit on the file size keeps its set-up from finishing the compaction.
