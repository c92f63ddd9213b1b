# Bug 3507: a write-back of a refilled page zeroes a saved record

Status: fixed.

Found by a run of `test.sh`, in the script of [bug 3007](bug-3007-unidentified-append-beside-store-overwrites-records.md), after the fix of [bug 3500](bug-3500-write-back-saves-misplaced-append.md). Version 0.4.0 has the same code.

## Symptom

Two mounts append through `O_RDWR`, while other processes store to mappings of the log and read it. One fsynced record kept 17,984 of its 20,000 bytes.

## Cause

The append has the right offset, and the interface of its call does not matter. Any cached write of two or more pages can be hit.

1. The kernel copies the data, unlocks the valid first page, and keeps the partial last page locked. The caller is preempted before its WRITE.
2. The page job of a recall drops the first page, and sleeps on the last one.
3. A page fault refills the first page with the previous data and its zero padding, and dirties it.
4. The WRITE queues a drop of that page behind the sleeping job. After 100 ms it takes the stall as proof that the page is gone.
5. The next write-back saves the padding over the record, up to the end of that page.

The run of `test.sh` kept no copy of its log, so this cause is inferred for it. It also reaches `--short`, whose records can straddle two pages.

## Fix

The WRITE replaces the running job with one that omits its last page, and waits for that job without a timeout. A stall now proves something only for the last page.

The search also found the overwrites [3600](bug-3600-stalled-append-overwrites-record.md), [3601](bug-3601-getxattr-hides-misplaced-append.md) and
[3602](bug-3602-refresh-hides-misplaced-append.md), and the wrong read [3604](bug-3604-read-beside-first-fault-shows-append.md).

## Tests

`PageCacheRace.AStoreToARefilledPageDoesNotZeroAWriteThatBlocksAnEarlierJob` fails without the fix.

`SharedLog.KeepsEachRecordBesideMappedStores` runs that workload in the kernel model. It lost a record in 21 of 600 seeds before the fix, and in none of 900 after.

On Linux 7.3, a temporary build delayed half of the cached WRITEs by up to 20 ms. With it, `tests/reproducers/leads/unidentified_append_beside_store_overwrites_records.py --32-bit`
found zeros in saved records in 3 of 3 runs, within two rounds. With the fix, it found none in 7 runs of five rounds. Without a delay, 32 rounds with a slow buffer and 48 plain ones lost nothing before the fix.

## Cost

None was measured. Such a write no longer waits 100 ms for the stall, unless its last page may be refilled too.
