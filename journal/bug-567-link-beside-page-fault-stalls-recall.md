# Bug 567: a `link` beside page faults stalls a recall

Status: partly fixed.

Found by an independent tester (a model).

## Symptom

That of bug 564.

## Cause

A `link` holds the inode's lock while it waits for a lease, and the recall waited for that lock. It took each unknown holder for
a write that sleeps on a page fill, and restarted four times at intervals of 1 s.

## Fix

A link, removal, rename or change of an extended attribute counts as the holder of its file's lock. For an unknown holder, the
recall restarts only if a write or resize is in progress.

## Tests

`tests/reproducers/sharing/link_beside_page_fault_stalls_recall.py` passes. Its longest read took 1.1 s, so a recall can still
wait for one probe.

## What remains

Setting `security.capability` is left out of the fix. An independent tester (a model) saw it stall for 10 s in 8 of 12
runs. No test shows that.

## Cost

One lookup in the name table per removal, and two per rename.
