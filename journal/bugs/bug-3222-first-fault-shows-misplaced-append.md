# Bug 3222: the first page fault or splice of a file shows an append at the old end

Status: a limit of FUSE. The loss of the other mount's record is fixed as [bug 3500](bug-3500-write-back-saves-misplaced-append.md).

Found by a developer (a model), in the kernel model.

## Symptom

A cached append races with another mount's. Until it returns, a load or splice on its own mount can see the record in place of the other mount's. A store to those bytes changes the appended record, or is erased by the copy.
Any mapping can see that if the append has slept on its buffer while the other mount appended ([bug 3600](bug-3600-stalled-append-overwrites-record.md)). An erased store is then [reported](bug-3608-stalled-append-erases-mapped-store.md).
By the code, so can a `read` whose GETATTR has preceded the other mount's append.

If the kernel still has the outdated size, a first fault whose page blocks the append can raise `SIGBUS` instead.

## Cause

The daemon refuses such an append only once it has seen a fill from a page fault, or from a splice through an open handle. The first one can follow the append's admission.
In 0.4.0 the same held for the first fill of any kind by another thread.

## Tests

`tests/reproducers/programs/first_store_saves_misplaced_append.py --exact`

`PageCacheRace.TheFirstPageFaultDoesNotShowAMisplacedAppend`, `AMappingDoesNotShowAnAppendThatHasSleptThroughARecall`, `TheFirstPageFaultSucceedsIfItBlocksAMisplacedAppend` and
`FsyncReportsAStoreThatAStalledAppendAtAnOutdatedSizeErases`

## Why only a worse bug removes it

The script shows that no request precedes the wrong load: the append has made a whole page valid, and `mmap` and the fault both follow its only earlier request. So the daemon would have to refuse every
cached append at an outdated size. That was nearly the rule of 0.4.0, and lost a third of a log's lines ([bug 3012](bug-3012-fdopen-log-loses-records.md)). Direct `O_RDWR` descriptors
were tried and undone ([bug 11](bug-011-direct-read-into-mapping.md)).

For a partial page, the daemon could fail the fill. That turns the wrong answer into `SIGBUS`, and happens only at the outdated size.

An append that sleeps on its buffer was admitted with the right offset. Only a recall that waits for it without limit would keep that offset right.

## Failed attempt

A build reported discarded stores for each dirty page into which an append had copied after a sleep on its buffer, even without a recall. It failed `fsync` and `msync` in the scripts
`write_back_zeroes_relocated_append.py` and `misplaced_append_erases_saved_remote_write.py`, whose stores are beside the append's bytes and are kept. The daemon receives the same requests and
the same page whether or not a further store was erased.
