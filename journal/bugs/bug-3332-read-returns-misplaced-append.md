# Bug 3332: A plain read returns an appended record at another record's offset

Status: open.

Found by an independent tester (a model), in the fixes for 0.4.1.

## The tester's report

- **Promise:** O1, O2, O6, and kernel-caches.md: "reads wait until the append has returned". The documented exception covers only page faults and splices.
- **Case:** no fault, mapping or splice. One process appends through O_RDWR with O_APPEND set by fcntl (`fdopen(fd, "a")`), another mount appends too, and local processes call pread. A read returns local record N+1 at the offset of record N. The final file is right.
- **Rate:** rare. The script showed it in 2 of 3 runs of 50 s. Drafts showed it in 4 more runs, two of them with readers of normal priority on the loaded machine. The control passed its one run.
- **0.4.0:** passed 2 of 2 runs. It refuses such appends with EINTR (3012).
- **Cause (not proven):** a34840be admits a misplaced append beside gated readers, and relies on `exclude_readers`. A preempted reader seems to pass that: it reads the page after the misplaced copy. Candidates: the thread wait ends while the reader is between its GETATTR and `filemap_read`; or `kMaxDropCount`. It was seen before f024135b.
- **Script:** tests/reproducers/programs/read_returns_misplaced_append.py. A run can miss the race.

## Why its cause stays

It comes from the fix of bug 3012, which lost a third of the lines. That bug was worse. No fix was tried yet.

## Tests

`tests/reproducers/programs/read_returns_misplaced_append.py`
