# Bug 567: a `link` beside page faults stalls a recall

Status: fixed.

Found by an independent tester (a model).

## Symptom

That of bug 564.

## Cause

A `link` holds the inode's lock while it waits for a lease, and the recall waited for that lock. It took each unknown holder for
a write that sleeps on a page fill, and restarted four times at intervals of 1 s.

## Fix

A link, removal, rename or change of an extended attribute counts as the holder of its file's lock. For an unknown holder, the
recall restarts only if a write or resize is in progress.

The reader's own drain also stalled for 1 s, up to eight times in 90 s. It waited for a
[starved fill](bug-106-read-starves-beside-appends.md) that had no lease, and whose grant waited for that drain. It now waits only
for a fill that has its lease, unless the file is mappable. Without that exception, [bug 388](bug-388-page-fault-starves.md)
and bug 390 returned.

## Tests

`tests/reproducers/sharing/link_beside_page_fault_stalls_recall.py` passes. Its longest read took 0.5 s.
`ADrainWaitsForAStarvedFillOnlyIfThatHasItsLease` in `tests/kernel_model/recall_order_test.cpp` fails without the second change.

The script failed once in CI, and three times beside linkers on the same disk. In two traces, no drain waited.
Each transfer of the lease took 0.5 to 1.1 s, as it did in another cluster at the same time, and one read needs five or more.
On a tmpfs the script passes under that load, and release 0.2.0 still fails it.

The first fix left out `security.capability`, and an independent tester (a model) saw its change stall for 10 s. Setting it now
counts too. With `--capabilities` the script took 7.9 s and lost the lock in two of two runs before, and passed four times after.

## Limit

The removal of `security.capability` can belong to an announced write, so a recall can still wait for one probe beside it.

A recall of a file that is open with `O_RDWR` can still wait for up to 1 s for a starved fill that has no lease.

## Cost

One lookup in the name table per removal, and two per rename.
