# Bug 3608: a stalled append erases a store to another mount's record

Status: fixed. The loss is reported, and not prevented.

Found by an independent tester (a model), who tested the fix of [bug 3600](bug-3600-stalled-append-overwrites-record.md). Version 0.4.0 has it too.

## Symptom

A cached append sleeps on its buffer for seconds, while another mount appends a record at its offset. A mapping on the first mount stores to that record, and the append continues.
The stored byte is nowhere in the file, and `fsync` succeeds.

## Cause

The kernel copies the append over the dirty page at the outdated offset, without a request. The daemon then relocates the append, and never receives the store.

## Fix

If an append has outlasted its lease, a write-back that has its bytes may lack a store. The daemon applies the rest of that page and the append, and then reports discarded stores.

## Tests

`tests/reproducers/programs/stalled_append_erases_mapped_store.py` and `PageCacheRace.FsyncReportsAStoreThatAnAppendErasesAfterARecall`

## Cost

The page does not show where the store was, or whether it preceded the copy. So any store to that page gives `EIO`, and the mount needs `recover`, even if the store was kept.

## Rejected fixes

A fill cannot wait for the append, which would sleep on its page. After the reply, the store and the copy would race.

The same report for an append that was already misplaced at its announcement failed; see [bug 3222](bug-3222-first-fault-shows-misplaced-append.md).
