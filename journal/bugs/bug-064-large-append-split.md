# Bug 64: a large append is split

Status: fixed.

Found by an independent tester (a model).

## Symptom

Another mount's line landed inside one `write` of 48 MiB.

## Cause

A recall waited for only 16 MiB. After 17 parts the file also stopped counting as shared, so the next
part waited for an edge-backed lease, which was queued behind that recall.

## Fix

There is no limit, a change requests no edge backing during a drain, and a part counts as stalled only at
its second probe. If another mount still intervenes, the next part of an append fails, which gives a short
count. A call of unknown length continues if the lock of the inode was not free since its previous part.

## Tests

`tests/reproducers/programs/known_large_append_split.py` passed in 3 of 3 runs.

`AnUntraceableAppendThatOutlastsItsSessionIsNotSplit` covers the short count. On a real mount, a `writev`
whose buffer was on a paused mount was split before the last change and short after it, in one run each.

## Cost

A recall waits for the whole call, and each drain retries the waiting operations.

## Failed attempts

Removing only the limit still split the first round, at 17 MiB.
