# Bug 3500: a write-back saves a running append over another mount's record

Status: fixed.

Found by a developer (a model), after the script of [bug 3007](bug-3007-unidentified-append-beside-store-overwrites-records.md) had lost 944 bytes of a
record in one run of CI. That run did not repeat in 135 rounds, so this cause is inferred for it: the record was the third of its log, before any mapping had faulted.

## Symptom

An append through the page cache races with another mount's. A first store to a mapping dirties the page into which it has copied, and the write-back replaces the other mount's fsynced record.

## Cause

The daemon refuses such an append only once it has seen a page fault; see [bug 3222](bug-3222-first-fault-shows-misplaced-append.md). It removes the append's bytes from a write-back, but
learns them from the WRITE, which the kernel sends after the write-backs of its pages.

## Fix

Such a write-back is answered at once, and stays a held request until the WRITE has arrived. Saves, direct reads and recalls wait for it, and a fill gets its data.

A reviewer (a model) found that the first version also deferred pages below the old size, and kept each repeated write-back of a page. Now only pages beyond the
smallest size that the kernel may have had are deferred, each once.

## Tests

`tests/reproducers/programs/first_store_saves_misplaced_append.py`, also with `--recall`. Each lost the whole record in 2 of 2 runs before the fix.

`PageCacheRace.AWriteBackThatOvertakesAMisplacedAppendOmitsItsBytes` and `PageCacheRace.AFillHasTheStoresOfADeferredWriteBack` fail without it.

## Cost

A `close` of the storing descriptor waits for that append. If the append sleeps on its own buffer while another mount needs the file, the stores are discarded with `EIO`, and the mount needs `recover`.
Those pages are outside `memory_limit` while the append sleeps.

## Rejected fixes

Applying the write-back and undoing it at the WRITE is shorter, but a crash between the two keeps the damage. Holding the write-back unanswered deadlocks, because the append waits for it.
