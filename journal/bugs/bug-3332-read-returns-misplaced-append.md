# Bug 3332: A plain read returns an appended record at another record's offset

Status: fixed. No release had it.

Found by an independent tester (a model), in the fixes for 0.4.1.

## The tester's report

- **Promise:** "epochs are whole and in order", "a call sees each completed change", "an append has the right offset", and kernel-caches.md: "reads wait until the append has returned". The documented exception covers only page faults and splices.
- **Case:** no fault, mapping or splice. One process appends through O_RDWR with O_APPEND set by fcntl (`fdopen(fd, "a")`), another mount appends too, and local processes call pread. A read returns local record N+1 at the offset of record N. The final file is right.
- **Rate:** rare. The script showed it in 2 of 3 runs of 50 s. Drafts showed it in 4 more runs, two of them with readers of normal priority on the loaded machine. The control passed its one run.
- **0.4.0:** passed 2 of 2 runs. It refuses such appends with EINTR (3012).
- **Cause (not proven):** a34840be admits a misplaced append beside gated readers, and relies on `exclude_readers`. A preempted reader seems to pass that: it reads the page after the misplaced copy. Candidates: the thread wait ends while the reader is between its GETATTR and `filemap_read`; or `kMaxDropCount`. It was seen before f024135b.
- **Script:** tests/reproducers/programs/read_returns_misplaced_append.py. A run can miss the race.

## Cause

A log showed 16 fills that followed the admission of such an append, in three runs with 20 wrong reads. `exclude_readers` waited for each reader to sleep, dropped the pages, and
then looked for held fills. A reader that had slept in that wait could wake up, be preempted, and request its page only later. The append then slept on that page, so the fill was answered.

## Fix

The daemon waits for the readers again after the drop, and then for their queued requests. If fills continue for 200 drops, the append is refused; after 8 it was admitted.

## Tests

`tests/reproducers/programs/read_returns_misplaced_append.py` failed in 3 of 3 runs before.

## Cost

Such an append waits once more for the threads that have read its file.
