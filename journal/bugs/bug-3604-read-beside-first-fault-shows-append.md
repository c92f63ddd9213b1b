# Bug 3604: a `read` beside a file's first page fault shows an append at the old end

Status: fixed.

Found by a developer (a model), in the script of [bug 3507](bug-3507-append-beside-store-still-loses-record.md): 2 of 42 rounds on an overloaded machine had a wrong reader.
A later one had read its own mount's first record in place of the other mount's.

## Cause

A misplaced append slept on the page of a first fault, as in [bug 3222](bug-3222-first-fault-shows-misplaced-append.md). The GETATTRs that waited for the append took it for stalled, just before
the reply to that fill let it copy. Their replies also had a timeout, so later reads sent no request.

## Fix

Those requests wait while a fill of the file is held, and then start their check again. No reply has a timeout during such an append. The append also keeps the kernel's outdated size
only if no other thread has begun a read, because that read's first fill could block it.

## Tests

`PageCacheRace.AReadBesideTheFirstPageFaultDoesNotShowAMisplacedAppend`

With one append for each mount, `SharedLog.KeepsEachRecordBesideMappedStores` had a wrong read in 5 of 6,000 seeds before the fix, and in none after.

## Cost

None was measured.
